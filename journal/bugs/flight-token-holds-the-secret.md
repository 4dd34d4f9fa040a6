# Flight's bearer token holds the secret, and does not expire

**Found by** a review of [the query service's design](../design/query-service.md) (by a model).

**How it shows.** A client signs in to Flight SQL with its id and secret. The bearer token that it gets back contains both in Base64, so whoever sees a logged token has the secret. It ends only with that secret.

**Cause.** The stock JDBC driver never refreshes its token, so an ordinary one would end each connection after an hour.

**Fix.** The token holds the sign-in and an end time, sealed with AES-GCM under a key that is derived from the cluster's secret. Any node opens it, also after a
restart, which a table of sessions would not allow. It lasts `flight.sign-in-seconds`, a week. Only the start of a call checks it, so a long query is not cut.
It still ends with its secret.

**Cost.** A connection that is older than a week must be made again, and so must one from before the upgrade.

**Test.** `FlightSqlIT#theBearerTokenOfASignInDoesNotRevealTheSecret`, and `SignInTokensTest` for expiry and for changed tokens. No ADBC client was run.
