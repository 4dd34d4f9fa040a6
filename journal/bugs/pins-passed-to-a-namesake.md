# Pins passed to a new credential of the same name

**Found by** a reader of the code (a model).

**How it showed.** After a credential was revoked and made again with other grants, the new one renewed the old one's pin and got its storage credentials.

**Cause.** A pin's holder was the credential's name.

**Fix.** A narrowed holder now includes a hash of its grants. A pin without one is checked against the table's name. The secret's serial would not do, since a rotation changes it.

**Cost.** 65 more bytes in such a pin. A pin still outlives a rename out of its holder's grants, because a pinned query must finish.

**Test.** `test_grants.py#test_a_pin_does_not_pass_to_a_namesake_with_other_grants` failed before the fix.
