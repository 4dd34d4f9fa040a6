# Pins passed to a new credential of the same name

**Found by** a reader of the code (a model).

**How it showed.** After a credential was revoked and made again with other grants, the new one renewed the old one's pin and got its storage credentials.

**Cause.** A pin's holder was the credential's name.

**Fix.** A narrowed holder now includes a hash of its grants. A pin without one is checked against the table's name. The secret's serial would not do, since a rotation changes it.

**Cost.** 65 more bytes in such a pin. A pin still outlives a rename out of its holder's grants, because a pinned query must finish.

**Test.** `test_grants.py#test_a_pin_does_not_pass_to_a_namesake` failed before the fix.

## A namesake with the same grants still got them

**Found by** an auditor (a model), from the code. An independent tester (a model) saw a namesake that could only read end a writer's reservation.

**How it showed.** The new credential renewed the old one's pin of a table that had since been renamed out of the grants, and got storage credentials for it. It could also read the old one's queries.

**Fix.** A credential keeps the serial of its first secret, which no rotation changes. Its tokens, pins and queries carry that serial, and the hash is gone.

**Cost.** One more number in each. A credential from an earlier release has zero, so that its tokens, pins and queries outlast the upgrade.

**Tests.** `test_grants.py#test_a_pin_does_not_pass_to_a_namesake`, which is the test above, and the two after it failed before the fix.

## Why a pin outlives a rename

A pin promises that its query can finish whatever becomes of the table's name, and dbt renames a table aside while others read it. Ending pins at a rename would break that promise for every credential with grants.
Storage credentials are checked without the catalog, so that they work while a shard is down, and so cannot follow a name either. Revoking the credential ends both within 60 s, and now its namesake gets neither back. The manual says so.
