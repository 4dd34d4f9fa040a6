# A misspelled grant was taken for a name

**Found by** an independent tester (a model).

**How it showed.** `read:app,read:hr`, `read: app` and `read:"a.b"` made credentials that reached nothing, with no error.

**Cause.** A name may hold almost any character, so a grant took them all.

**Fix.** A new grant gets 400 if one of its names holds another grant, or begins or ends with a space or a quote. Stored grants are read as before.

**Cost.** A table that really has such a name can be granted only through its namespace.

**Test.** `test_grants.py#test_a_misspelled_grant_is_not_taken_for_a_name` failed before the fix.
