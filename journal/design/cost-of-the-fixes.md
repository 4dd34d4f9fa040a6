# What the fixes since 0.4.0 cost

We ran `cda7a6bc` and `2fbd1322` alternately, three times each, on 32 idle cores. The first command ran with and without `--one-call`. For lack of time, these loads are smaller and shorter than
[those of 0.4.0](measurements-0.4.md), and the mixed one has no large burst of engines and no full-size catalog.

```
./tallyhouse bench commit --steady --skew 0 --rate 4000 --tables 300 --stagger 2 --warm-up 15 --seconds 10
./tallyhouse bench mixed --rate 2000 --history-every 400 --warm-up 15 --seconds 15
```

| in ms | 0.4.0 | with the fixes |
|---|---|---|
| upload and commit, p50 | 6.76, 6.41, 6.09 | 6.69, 7.07, 6.38 |
| its p99 | 13.8, 12.3, 12.7 | 12.5, 15.1, 12.6 |
| its CPU | 2.58, 2.42, 2.39 | 2.58, 2.78, 2.46 |
| write in one call, p50 | 2.87, 2.92, 2.83 | 2.85, 3.10, 3.13 |
| its p99 | 7.7, 7.7, 7.4 | 7.3, 8.4, 8.3 |
| its CPU | 2.12, 2.15, 2.13 | 2.18, 2.38, 2.46 |
| mixed: commit of one file, p99 | 15.5, 16.3, 14.6 | 13.2, 16.3, 19.4 |
| mixed: its whole write, p99 | 79, 75, 76 | 73, 80, 94 |
| mixed: CPU for a native write | 6.44, 6.78, 6.14 | 6.10, 6.55, 7.27 |

Nothing was refused, and every check passed. The write in one call took more CPU in each run, 11% at the median. All other ranges overlap. We did not look for the change that costs it.

## Again, at `8983193d`

The commands and the method were the same. By then a commit also compared its statistics with the file's footer.

| in ms | 0.4.0 | with the fixes |
|---|---|---|
| upload and commit, p50 | 6.50, 6.04, 6.67 | 6.10, 6.14, 6.59 |
| its p99 | 12.9, 12.2, 13.1 | 11.9, 13.4, 13.5 |
| its CPU | 2.42, 2.30, 2.52 | 2.29, 2.39, 2.59 |
| write in one call, p50 | 2.75, 2.61, 2.69 | 2.69, 3.03, 2.68 |
| its p99 | 7.4, 7.5, 7.0 | 7.3, 8.9, 7.1 |
| its CPU | 2.17, 2.05, 2.10 | 2.07, 2.30, 2.02 |
| mixed: commit of one file, p99 | 14.8, 13.6, 26.4 | 16.1, 14.4, 27.3 |
| mixed: its whole write, p99 | 77, 73, 92 | 90, 78, 121 |
| mixed: CPU for a native write | 6.13, 6.23, 6.94 | 6.90, 6.06, 7.60 |

Every check passed. The extra CPU of the write in one call did not show again. Both p99s of the mixed load were higher in each pair. The host took about a core from its third pair.

Three more pairs of that load, against `a3b78b6b`, gave a commit's p99 of 27.5, 13.6 and 14.3 ms for 0.4.0, and 19.0, 16.8 and 13.8 with the fixes. The slow runs were those from which the host took CPU, so a cost is neither shown nor ruled out.

`bench noisy --only table-flood --rate 500 --history-every 200 --seconds 10 --warm-up 25` ran in the same pairs. An honest commit's p99 beside the flood was 18.1, 14.5 and 13.6 ms for 0.4.0, and 14.0, 15.9 and 12.4 with the fixes.
Each kept within 1.5 times the first quiet window plus 1 ms in all runs, and missed that once against the last window. At this light rate the fix shows only in the nodes' cores, which fell from 19 to 6.

`bench steady` passed its own check three times of three on `a3b78b6b`, with no options. A partition had at most 275 files. That benchmark now shortens `store.erase-seconds`, so it asks less of the catalog's size than it did in 0.4.0.
