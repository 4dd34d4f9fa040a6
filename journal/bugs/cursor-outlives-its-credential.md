# A cursor outlived its credential

**Found by** an independent tester (a model).

**How it showed.** `FETCH` gave rows long after the secret was revoked or the tenant deleted.

**Cause.** The credential met a route only when the next page was fetched.

**Fix.** `AccessCheck` asks a route before held rows are sent, at most once a second, on the PostgreSQL and Flight ports. A quiet connection with a
cursor is checked every 20 seconds, and closed if its access has ended.

**Cost.** One local request a second for each cursor that is being read.

**Test.** `test_postgres.py#test_a_cursor_ends_with_its_credential`. `FlightStreamsTest` and `PostgresPortIT#aQuietConnectionWithACursorIsClosedOnceItsCredentialHasEnded` came later, and failed with their checks taken out.
