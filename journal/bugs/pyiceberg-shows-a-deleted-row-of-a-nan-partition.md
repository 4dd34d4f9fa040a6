# PyIceberg showed a deleted row of a NaN partition, and failed on a widened partition

**Found by** `RandomTablesIT#chosenSeeds`, with seeds 420159 and 420274. Both failed before these fixes, and every build now runs them.

## The deleted row

**How it showed.** One commit deleted two rows by position, one in the partition 2.5 and one in the partition NaN. PyIceberg still returned the second.

**Cause.** PyIceberg finds a partition's delete files in a dictionary, and in Python one NaN does not equal another. The test excuses that, but did not see the NaN, because its column had been dropped.

**Fix.** PyIceberg also finds a delete file whose bounds name one path. So in such a partition, a delete file that states its data file is shown with those bounds. The test now excuses only the other delete files,
for which no metadata helps. It costs two paths in each such entry.

## The failure, which was ours

**How it showed.** After an `int` was widened, a filter failed with "unpack requires a buffer of 8 bytes".

**Cause.** A spec that has lost one source column keeps the last schema that had them all. The manifest list took its ranges' types from that schema, so it missed a later widening of another source. The restores in that seed had misled us.

**Fix.** Each range takes its type from the present schema, if that has its source. It costs nothing. A list that an earlier release stored is not rendered again.
