# Pins outlived a changed trust

**Fixed.** An independent tester (a model) suspected it, and a test then showed it.

**How it showed.** After a trust was set again, a person who signed in anew could still read through an earlier pin. The guide says that all which they had begun ends.

**Cause.** Pins and queries belong to a credential's first serial, which a trust kept unless its issuer changed.

**Fix.** From level 7, a trust that is set again gets a new first serial. Naming a pin's holder by the present serial would have spared the list of queries, but would have ended pins that are in use during the upgrade.

**Cost.** People no longer see their own queries from before the change. An admin still does.

**Test.** `PeopleIT#settingATrustAgainEndsItsPeoplesPins`.
