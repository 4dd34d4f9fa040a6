# Reading the footers of commits ended the node

**Found by** an independent tester (a model), on the clients.

**How it showed.** Eight writers each committed 32 good Parquet files of 1,000 columns and 45 row groups, whose footers had 4 MB. A node with a heap of 1 GB ended with `OutOfMemoryError`.
With 64 writers, so did one of 4 GB. Release 0.2.0 passed.

**Cause.** Each commit read 32 footers at once, and up to 4 MiB of each, although only the schema at its start is decoded. Nothing counted that memory, or the decoded schemas that waited to be checked in order.
Admission saw a short request, and let hundreds run. The reads of Avro and ORC schemas were also bounded only for each commit.

**Fix.** `Footers` reads the first 64 KiB of a long footer, and more only if the schema does not decode from them. A file holds one of the node's places from its read until it has been checked, and only a yes or no outlives that.
There are 128 places for usual schemas and 4 for large ones, which include all of Avro and ORC. A tenant gets half of each, and waits for more. The places are those of `LargeWork`, which moved to the model for this.

Three simpler designs were dropped on paper:

- A bound on bytes alone. A column can take three bytes in a footer and some hundred decoded, so a usual schema also has at most 4,096 columns.
- Keeping the usual place while waiting for a large one. Two tenants with wide tables would then have held all 128.
- Fetching the table's layout when the first footer needs it. A shard that is down would then have kept places from the others.

**Cost.** A schema that is large takes one more read. A tenant's large schemas, and its Avro and ORC files in a replaced table, are checked two at a time on each node. Neither was measured.

**Two tenants could still hold all four,** as a review (by a model) pointed out. `LargeWork` now uses the `FairSlots` of ingest, whose last quarter is only for tenants that hold none, and which serve
the tenant that holds fewest. Large renderings gain the same. Two busy tenants now share three places. The two places for large plans are too few to keep one back.

**Tests.** `FooterReadsTest`, and the model's `LargeWorkTest#twoTenantsLeaveAPlaceForAThird`.
