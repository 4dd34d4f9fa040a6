# Erasure slows the commits of a full catalog

**Partly fixed.** A purge now [leaves most of its work to the usual compactions](../design/erasing-the-catalog.md#rewriting-less). The run below was not repeated, and its short limit would leave them no time.

**Found by** a reviewer (a model), from the code: every replica rewrites all its rows twice a day, which no short benchmark meets.

**How it showed.** We ran `bench flat --catalog 1 --rate 4000 --tables 1000 --rounds 3 --warm-up 10` on `8abf9c20` and 32 cores, once plainly with turns of 85 s, and once with `--set store.erase-seconds=60` and turns of 91 s. That is under five minutes a side, where the target speaks of ten.

| p99 of a whole write, in ms | empty catalog | full size | ratio of the medians |
|---|---|---|---|
| plainly | 14.6, 16.3, 32.7 | 14.0, 67.0, 15.4 | 0.94 |
| during erasure | 25.9, 72.8, 85.6 | 65.8, 201, 106 | 1.46 |

The limit is 1.1. Every acknowledged commit was there once. In the plain run, the host took three cores from the slow turn of each side.

**Cause.** It is not isolated. The setting also hastens the store's rewrites of packs and the log's seals, and both clusters shared a disk, so the empty side slowed too. The rows' compactions are already held to 16 MiB a second.
The next step is a run that starts only the rows' purge, on the full side alone.

**Test.** None in the build, since the catalog takes 12 minutes to seed.
