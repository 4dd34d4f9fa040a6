# Flight refused the token of a credential with many grants

**Found by** an independent tester (a model).

**How it showed.** A credential could read 50 tables. Its token worked over HTTP, but Flight answered `UNAUTHENTICATED`.

**Cause.** Flight took headers of only 2,048 characters, in order to bound its cache of callers. A token can have 7,168.

**Fix.** The cache is now bounded by the length of what it holds, and the header's own limit is gone. That costs nothing.

**Test.** `FlightSqlIT#theTokenOfACredentialWithManyGrantsIsTaken`.
