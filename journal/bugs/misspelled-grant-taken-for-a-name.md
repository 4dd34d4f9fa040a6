# A misspelled grant was taken for a name

**Found by** an independent tester (a model).

**How it showed.** `read:app,read:hr`, `read: app` and `read:"a.b"` made credentials that reached nothing, with no error.

**Cause.** A name may hold almost any character, so a grant took them all.

**Fix.** A new grant gets 400 if one of its names holds another grant, begins with a quote, or begins or ends with a space. A final quote was refused too at first, until a tester showed that for `disks 5"`. Stored grants are read as before.

**Cost.** A table that really has such a name can be granted only through its namespace, and a top-level namespace not at all.

**Test.** `test_grants.py#test_a_misspelled_grant_is_not_taken_for_a_name` failed before the fix.
