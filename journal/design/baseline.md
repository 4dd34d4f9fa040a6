# The baseline

The tag `baseline` is commit `283c433ca833736fc263fee90ffdbb350a251375`: the whole main job on three replicated nodes, before
the work in [commit-cpu.md](commit-cpu.md) was finished. Speed-ups are measured against it.

```
./tallyhouse bench commit --tables 30000 --seconds 20 --warm-up 15
```

Three runs at 10,000 commits/s, on an otherwise idle virtual machine with 32 AMD EPYC vCPUs, 125 GiB and ext4. They alternated
with the runs in [the record of runs](earlier-measurements.md). Times are in ms.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| p50 | 17.25 | 14.37 | 13.92 |
| p99 | 303.36 | 91.07 | 75.78 |
| p99.9 | 626.69 | 144.90 | 144.77 |
| worst | 1,159 | 260 | 315 |
| acknowledged a second | 9,986 | 9,984 | 9,988 |
| nodes' CPU a commit, µs | 2,072 | 2,044 | 2,043 |
| uploads a second, before the clock started | 14,112 | 17,423 | 18,188 |
| cores stolen by the host in the timed part | 0.38 | 0.33 | 0.15 |

It holds the rate. In each run no commit was refused, and all 299,548 were there exactly once. Its best p99 is over seven times
the target of 10 ms.

Each commit runs its own benchmark and launcher. So the comparison includes the later [upload receipts](upload-receipts.md),
which the baseline's writers do not send, and the later JVM options.
