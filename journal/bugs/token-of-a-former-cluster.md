# A token outlived its cluster

**Found** once during the work on the write path ([write-path.md](../design/write-path.md)): after a cluster was founded again with the same secret, an
old client's token made a new tenant's credential count as revoked.

**Cause.** Tokens were signed with the configured secret alone, and a new cluster issues the same tenant and credential ids again. So the old
token passed its signature check, and what the node then learnt about it was kept for the new credential. Storage credentials, page tokens
and upload receipts were signed in the same way.

**Fix.** A cluster signs with a key that is derived from the secret and [its id](another-clusters-directory.md). A cluster that got its id in
an upgrade keeps the plain secret, so that an upgrade ends no session and no pinned read. Any cluster that is founded later differs from it.

**Cost.** None at run time. `Forgery`, which signs tokens for `AccessIT`, now needs the cluster's id too.

**Test.** `WrongDiskIT#aTokenIsWorthlessInAClusterThatWasFoundedAgainWithTheSameSecret`.
