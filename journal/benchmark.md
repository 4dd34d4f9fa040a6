# How the benchmark measures

The product's number is the p99 of a commit, so the easiest way to improve it is to measure it wrongly. These are the ways
that we knew of or fell into, and what the generator does about each. All figures are from one 32-core machine that was
running other builds and tests at the time; its load average is given beside them.

## Not flattering the server

| trap | answer |
|---|---|
| A closed loop stops sending during a stall, so a 2 s pause is one slow sample | the whole schedule is drawn before the run, and latency counts from the due time |
| Quick refusals pull the percentiles down | a miss counts as 30 s, the longest that the generator waits |
| The Java client resends, which turns a miss into a slightly slow success | timed commits go through a driver that sends once |
| Commits of files that do not exist skip the store's check | every file is uploaded, and is real Parquet |
| A fast server that loses commits | every row is accounted for afterwards |

One time is kept for each commit, not a histogram for the run. That costs 8 bytes a commit, and lets any report slice
afterwards: the worst seconds, the time while a backlog clears, one tenant against the rest.

**A wrong first version of the rate.** It was acknowledgements over the planned duration. An overloaded run (load 126) then
reported "10,013 a second" with a median latency of 17 s, because every commit was answered in the end. It now counts until the
last answer. CPU per commit had the same flaw, and is now divided by the acknowledgements between its two samples.

## Real files, cheaply

A default run needs 433,000 files. CPU time for one file of 10 columns and 4 rows, in memory, once warm:

| writer | time | size | 600,000 files |
|---|---|---|---|
| Iceberg's Parquet writer, uncompressed | 3,000 to 3,500 µs | 3,126 bytes | 30 core-minutes |
| plain pages and a footer, from Parquet's Thrift classes | 21 to 27 µs | 1,511 bytes | 15 core-seconds |

We also thought of uploading a few hundred library-written files under many names. It is as cheap, but the catalog would store
the same bounds again and again, which compress unrealistically well, and rows could not be told apart after compaction.

A file follows from its serial number, so nothing but its size is kept between upload and commit. A test reads the files with
the real reader, and compares the claimed statistics with those that the real writer computes from the same rows.

Preparation is now bound by the cluster: the 433,000 uploads took 66 and 69 s (load 60 to 126), and 30,000 tables 38 and 41 s.

## The check goes by rows

The obvious check, that each acknowledged path is listed once, fails as soon as compaction runs, and turning compaction off would
flatter the server. Row ids follow from the file's serial, so an uncompacted file tells its rows by its name, and a compacted
one is read. Commits of unknown outcome are first resent with their keys, which leaves no "either way" case.

The first version read every row of any table that compaction had touched, with three range requests a file, and took 43 s. It
now reads one column of the compacted files alone, and the client fetches a small file in one request: 28 s, at a higher load.

## The generator's own cost

Against a stub server that answers at once, at 50,000 commits/s for 15 s (load 35): 53 µs of CPU a commit, or 2.7 cores. The
longest collector pause was 0.08 ms, with no allocation stall. The pacing thread was late by 0.07 ms at the median and 0.74 ms
at p99. The round trip was 0.30 ms at the median and 5.5 ms at p99; we put the tail down to the busy machine, but have not shown
that on a quiet one. Every report carries the lateness, so that a reader can tell a starved generator from a slow server: in the
first real run (load 75) it was 85 ms at p99.

ZGC lets a heap grow to a quarter of the machine's memory, which the nodes need for their page cache. The generator asks it
to stay under 4 GB.

## Levelling off needs a workload that can

With appends alone the store grows for ever, and rightly. So `steady` shortens the day along with the retention, and deletes old
days as a customer would. It compares the means of the last two quarters, since single samples swing with every compaction:
growth at a constant rate gives a ratio of 1.4, and the limit is 1.2. A quantity that reads 0 fails. That caught a metric that
the server did not yet export, which would otherwise have passed as perfectly level.
