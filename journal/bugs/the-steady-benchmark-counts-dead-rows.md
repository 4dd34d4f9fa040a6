# `bench steady` found the catalog growing

**Found by** the benchmark's own check.

**Cause.** The catalog's bytes include RocksDB's write buffers, which hold 512 MiB a node, and its dead rows, which are purged twice a day. The benchmark shortened the other periods to about 30 s, but not that one. So it measured what had been written, and not what was kept.

**Fix.** It shortens `store.erase-seconds` too. The limit of 1.2 is unchanged, and now also applies to the catalog's files alone, without the buffers. These runs had 150 commits a second, at load averages of 100 to 280. Each cell has the third quarter and the last.

| run | the catalog, in MB | its files, in MB | snapshots |
|---|---|---|---|
| before | 455, 549: not level | | 5,579, 5,470 |
| with purges | 85, 84 | | 5,485, 5,486 |
| again, while compaction fell behind and live files rose eightfold | 90, 97 | 29, 49: not level | 5,537, 5,106 |
| with a leak planted by `request-key.seconds=3600` | 90, 90 | 28, 33 | 24,713, 34,511: not level |

So the live rows level off. A leak as slow as the planted one shows only in a count, and not in the bytes.
An independent tester (a model) judged the check easier than before, and that is right: it no longer sees dead rows that pile up between the default's purges. We tried one run of 15 minutes with the defaults, and it broke down for lack of CPU. That stays a known issue.

**Left.** None of these runs passed as a whole. On those starved cores, compaction fell behind for a while in both runs with purges and no leak, and a partition passed 500 files.

**Cost.** The benchmark's nodes flush and purge every few seconds, so its latencies cannot be compared with earlier ones.

**Test.** The benchmark itself.
