# Flight's bearer token outgrew gRPC's headers

**Fixed.** An independent tester (a model) found it.

**How it showed.** With a provider's token of 5.1 KB, pyarrow failed 9 of 20 tries.

**Cause.** The bearer token held the sign-in in base 64, and was in base 64 itself, so it passed the 8 KiB of headers that gRPC's C++ client takes.

**Fix.** A sign-in of over 5,000 characters is decoded and deflated before it is sealed. Sealing our own access token, as the tester suggested, would have ended a JDBC connection after an hour.

**Cost.** A node of an earlier release cannot open the packed form, so during an upgrade such a client must stay with the node that signed it in.

**Test.** `SignInTokensTest#theLongestTokenOfAProviderLeavesRoomInEightKibOfHeaders`.
