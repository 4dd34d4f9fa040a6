# The operator's new secret widened a credential

**Fixed.** An independent tester (a model) suspected it, and a test then showed it.

**How it showed.** `default` was narrowed to reading one table. With the secret that the operator then set, it saw every table.

**Cause.** The command made the credential anew, as an admin that never expires.

**Fix.** From level 7 it keeps the role, grants and expiry. One that was revoked or has expired still comes back as an admin, since that is how the operator lets a tenant back in.

**Cost.** To widen `default`, the operator must now use `credential alter`.

**Test.** `PeopleIT#theOperatorsNewSecretKeepsTheRightsAndExpiryOfTheFirstCredential`.
