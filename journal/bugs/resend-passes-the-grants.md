# A resent request answered about a table outside its sender's grants

**Found by** an independent tester (a model), by reading the Iceberg handlers.

**How it showed.** A table was created with a request key, and moved to another namespace. A credential narrowed to the first namespace sent the same request with the same key.
It got the table's present metadata and storage keys, and read its rows. A resent update showed the metadata too. It takes the key and the body, within the key's hour.

**Cause.** Grants were checked against the name in the request, but a resend finds its table by the key.

**Fix.** Before it replies to a creation or an update of a table or view, the gateway checks the grants against the present name. The answer is then that the change landed and its result
cannot be shown, since a refusal would claim that it had not. Only narrowed credentials pay for the extra read.

The tester also found that `"grants": null`, which is how Go writes an empty list, made a credential for the whole tenant. It is now refused, as `[]` was.

**Tests.** `test_postgres.py#test_a_resend_tells_nothing_of_what_has_left_the_grants` and `#test_a_credential_with_nothing_granted_is_refused`. The tester's script showed the first bug before the fix; the second test failed before it.
