# Flight's bearer token holds the secret, and does not expire (open)

**Found by** a review of [the query service's design](query-service.md) (by a model).

**How it shows.** A client signs in to Flight SQL with its id and secret. The bearer token that it gets back contains both in Base64, so whoever sees a logged token has the secret. It ends only with that secret.

**Cause.** The stock JDBC driver never refreshes its token, so an ordinary one would end each connection after an hour.

**Why it is not fixed.** Sealing the token with a key that all nodes share would hide the secret, and is the fix to make. It would still not expire. We did not build it. A client that signs in with an
access token gives Flight no secret.

**Test.** `FlightSqlIT#theBearerTokenOfASignInDoesNotRevealTheSecret` is expected to fail. No test waits for the token to expire.
