# Tables that a rebuild had lost were billed for ever

**Found by** an independent tester (a model).

**How it showed.** A shard was rebuilt from nothing. After every table had been dropped, the tenant was still billed for over 500,000 stored bytes.

**Cause.** A tenant's size is the sum of its shards' meters. A shard without a meter reports nothing, so its old size stayed. And a split moves tables but no meters, so the two halves add up only while neither goes back in time.

**Fix.** The review that follows a rebuild recounts each tenant. It takes back the size of each shard that has no meter or is gone. It asks each shard of a split family by how much its tables differ from its meter, and reports the sum as one more source.
Moving the size with the tables would need no recount, but would bill them twice while they are copied.

**Cost.** A review makes a read for each shard that a tenant has used. In a split family that read covers all the tenant's tables there. It needs level 7. The hours that were billed before the review stay as they are.

**Test.** `MeteringTest#afterARebuildTheSizeIsThatOfTheTablesThatAreLeft`.
