# Flight refused the token of a credential with many grants

**Found by** an independent tester (a model).

**How it showed.** A credential with `read` on 50 tables had a token of 2,229 characters. It worked over HTTP, and Flight SQL answered `UNAUTHENTICATED`.

**Cause.** Flight took headers of at most 2,048 characters, to bound its cache of callers. Tokens have carried grants since then.

**Fix.** Flight leaves a token's length to the gateway, and its cache is bounded by characters.

**Cost.** None.

**Test.** `FlightSqlIT#theTokenOfACredentialWithManyGrantsIsTaken`.
