# A pin goes on reading a table that its credential has lost

**Found by** a tester (a model) who kept a transaction open on the PostgreSQL port while its credential's grants were narrowed.

**How it shows.** The old tokens and storage credentials ended as they should. But the connection signed in again by itself, and its transaction went on running new statements on the table
that it had lost. Over HTTP, the new token could list an old pin's files, and renew the pin for new storage credentials, until the pin's last day ended.

**Cause.** A pin was checked only for its holder, so that it outlasts a rename of its table. That was enough while a credential's grants could never change. Now `credential alter`
changes them, and so does a person's leaving a group at their provider.

**Fix.** From level 6, the holder of a pin ends with a digest of the grants under which it was taken. With other grants, its owner can list or renew it only if those cover the table's present name,
and can always release it. A new serial for the altered credential would have been simpler, but would have missed the person, whose change no shard sees.

**What remains.** A cursor still gives the page of rows that its node had fetched before the change.

**Test.** `PeopleIT#aPinOrTransactionReadsOnlyWhatTheNarrowedGrantsAllow` and `#soDoesThePinOfAPersonWhoHasLeftAGroup`.
