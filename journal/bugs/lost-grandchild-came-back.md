# A lost grandchild came back under a new shard

An independent tester (a model) found this in our own fix of [lost shards](../design/group-identities.md), before it was released.

**How it showed.** A rebuild undid the splits of shard 1 into 2, and of 2 into 3. Later the operator split shard 1 again, and a node that remembered the lost splits restarted while the new shard 2 was being founded.
That node put the lost shard 3 back into the map. Six of 16 tables then answered 404, with 18 acknowledged rows, and `status` was well.

**Cause.** A lost child goes back into the map if its parent has itself only just come back. We told that by the parent not being open yet, which is also true of a new shard that has the same number.
So the fix for reused numbers went by a reused number itself.

**Fix.** The parent must have the identity that the remembered map gives it. That costs nothing.

**Test.** `LostShardsTest#butNotUnderANewShardThatHasItsParentsNumber`.
