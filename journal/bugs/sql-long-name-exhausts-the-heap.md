# A long name over a wide struct ran a node out of memory

**Found by** an independent tester (a model), who was looking for short statements that take much of a node's heap.

**How it showed.** A `CREATE TABLE AS` of 55 KB computed a struct with 4,000 members under a name of 1 MB. The worker's node, with a
heap of 3 GB, ended with `OutOfMemoryError`.

**Cause.** Iceberg's `Schema` builds the full dotted name of every column in its constructor, here 4 GB of them. The REST routes
checked a schema's JSON before parsing it, and SQL relied on that check. But the worker builds a `Schema` of its own in order to write the request.

**Fix.** The check is now `SchemaLimits`, which takes fields as well as JSON. `CREATE TABLE`, `CREATE VIEW`, `ADD COLUMN` and
`RENAME COLUMN` call it first. Events need no call, since they add only flat columns with names of at most 255 bytes.

A search for the same kind found two more. Avro's parser joins a namespace to every name under it, so the header of a committed Avro file or
manifest could ask for the same product; `AvroHeader` now bounds it before parsing. And a query can compute a type of any size or depth, which the worker then
parses. A list of intervals 3,000 levels deep silenced four attempts in turn. `TypeLimits` now bounds the types of every query.
Parquet files with a name of 1.5 MB over 4,000 fields, or over 90 levels, were posted, committed and read on a heap of 1 GB without harm.

**Test.** `SqlGuardsIT#refusesHugeTypesBeforeTheyAreBuilt`, `AvroHeaderTest` and `InputLimitsTest`.
