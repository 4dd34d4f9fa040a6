# A node with an older map answered a right secret with 401

## Who found it
An independent tester (a model), checking a record of clients' requests.

## How it showed
A node was paused while shards were added. A tenant whose home was a new shard signed in through it as it woke, and got 401, which clients take for final.

## The cause
`Tenants.authenticate` looked for the home shard in the node's own map. Tables' requests already asked the root group in that case.

## The fix
It asks for the latest number of shards before it calls a home absent. A node that cannot learn that fails for now, and not with 401.
A first version shared one asynchronous check with `ShardClient`. That wrapped errors which had been thrown directly, and a test of crashes caught it, so it was taken back.

## The cost
A client id that names a shard beyond the map costs one read of the root group.

## The test
`TenantsTest#aNodeWhoseMapLacksTheHomeShardNeverCallsARightSecretWrong`, which failed before the fix.
