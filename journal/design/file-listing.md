# Listing files

## The problem

Every query starts with a listing. The aims are a day's 28,800 files in 200 ms, which is 7 µs a file, and 1,000 files at a p99 of
50 ms. The day took [1.7 to 2.0 s](scale-benchmark.md) on an overloaded machine.

An entry was parsed in the shard, judged, encoded for the transport, parsed in the gateway, written as JSON, parsed into a tree, and
read by Iceberg's parser. Gateway and client each built an Avro schema for every file, inside `new PartitionData`.

## Options

| option | verdict |
|---|---|
| Faster JSON at both ends | Not built. Hex bounds and six maps of keys make a file several times its stored size, and it would still be parsed three times. |
| Leave statistics out unless asked | Not built. Callers use them, and the aim would be met by returning less. |
| Cache pages by snapshot | Not built. A busy table has a new snapshot every few seconds. |
| **Pass the stored bytes through** | Only the client parses an entry. |

The price is that `FileEntry` is now read by clients, so its media type carries a version. JSON stays the default form.

## What was built

- **The partition decides when it can.** If the filter's strict projection holds for a partition, its live entries go into the page
  unparsed. Such a listing may include a file of no rows, which the test of bounds left out.
- **Otherwise only the filter's columns are parsed.** `EntrySketch` skips the others' statistics.
- **One of Iceberg's builders for each spec,** so one Avro schema a page. Rendering manifests shares that code.
- **Pages of 3,000, three decoded at once** while the next is fetched. In the client's profile, parsing entries was 48% and making
  Iceberg's files 39%; fetching was 6%.

## Measurements

One run each, in ms as p50 / p99. The first two rows are from a machine that other work kept at a load average of 50 to 60, the first
with a profiler attached.

| | the day | the last 1,000, by bounds | a table of 1,000 |
|---|---|---|---|
| Stored bytes, one page fetched ahead; 50,000 files | 173 / 405 | 124 / 158 | |
| With sketches and parallel decoding; 50,000 files | 144 / 231 | 68 / 84 | 13 / 24 |
| The same on an idle machine; a million files | 102 / 134 | 57 / 83 | 8.0 / 12 |

The benchmark now lists 20 times before it times 100, and it timed 10 from cold before. So part of the fall from 2 s is the
method and the machine. The old code was not run again the new way.

## Left open

**Choosing 1,000 files by their bounds misses 50 ms.** The shard reads all 28,800 rows of the partition, at just under 2 µs each by
subtraction. Only bounds for runs of files would avoid that, and every commit would have to keep them. Compaction aims at
under 500 files a partition, so this is a table whose compaction is off. No listing has been timed beside the `peak` load.
