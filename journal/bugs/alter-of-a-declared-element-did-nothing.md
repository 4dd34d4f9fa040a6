# `ALTER c.element TYPE` succeeded and did nothing for a declared type

**Found by** an independent tester (a model), on the clients.

**How it showed.** On a `TIMESTAMP_S[]`, `ALTER c.element TYPE TIMESTAMP` finished, and a later `00:00:00.6` was still stored as `00:00:01`. A map's value did the same, and a `JSON[]` whose element was changed to `VARCHAR` still refused `'x'`.

**Cause.** The statement looked for the declared type in the element's own comment. The parts of a list or map have no comments, so the column around them keeps it.

**Fix.** The statement finds the declared type through the lists and maps around the part, at any depth, and rewrites the comment that holds it. A map's other part keeps its declaration.

**Cost.** None was measured. A table on which the statement did nothing needs it again, and values that were rounded stay so.

**Test.** `SqlDialectIT#aDeclaredTypeIsWidenedInsideListsAndMaps`. We ran the tester's script before and after the fix.
