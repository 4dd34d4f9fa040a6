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
