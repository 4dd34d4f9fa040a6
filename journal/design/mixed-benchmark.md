# The mixed benchmark

## The problem

`bench commit` sends one kind of request, and `bench noisy` measures only that kind. Both passed while loads, pins, large commits and
DDL waited for seconds beside commits. We needed the `mixed` load as one command, with each kind timed apart, cheap enough that three
machines of 8 cores can send 10,000 writes a second.

## Decisions

**One stream of arrivals.** The scheduler takes the commit benchmark's Poisson arrivals over Zipf ranks, and derives all else from them: a
rank becomes a table through the moving hot set, and 3%, 1% and 0.3% of arrivals also start an append, a query or a swap. A random
share of a Poisson stream is Poisson, so scaling, the warm-up's climb and the staggered start came free, even at 0.15 swaps a
second. Every generator draws the whole load and keeps its tables, so the parts add up exactly. At full size for 875 s that takes
2.9 s of CPU, and leaves 164 MB.

**The native writers are the commit benchmark's.** A plan can now be given its own entries and file contents, and entries due before 0
are history, landed through the ordinary routes. So the row check covers history, backfills and engines' appends with no new code. Row ids
were `serial * rows + row`, which collide once files differ in size; they are now `row << 32 | serial`.

**Engines use Iceberg's writer, but not its clients.** `newFastAppend().apply()` writes the real manifest and list into memory, and
Iceberg's builders make the request. We send them, once. The REST and S3 clients would resend a refusal, which hides what we
must count. They were not tried here.

**Reads are checked afterwards, from numbers.** A reader notes the snapshot and the row count that it was told. When all commits have their
snapshot ids, prefix sums give what each listing should have had, and suffix minima of the answers' times show a stale head. Filters
cover whole days, so the count is exact whatever compaction does. Checking during the run would need answers that have not yet come.

**Files are built ahead.** On a busy machine a file took 51 to 64 µs to write as Parquet, 8 to 12 to sign and 6 to 8 to describe, once
compiled. We had expected signing to be the dear part. One generator's tick has about 1,750 files, so 120 ms of CPU fell due at once: by
arithmetic, 15 ms on all 8 cores each second, which is over 1% of the time and so inside every kind's p99. One thread now builds each
upload half a second early. For the same reason the other requests have connections and a thread of their own, their clock stops on that
thread, and a generator for a given cluster has four network threads, not one. None of the three was timed against its absence, since
no quiet machine was free.

**Holds keep their 25 hours.** We first shortened them with the retention, so that loads would not keep garbage. A trial with 10 s then
had thousands of uploads fail with `ExpiredToken`: write credentials last no longer than a hold. At 30 s and full size, by arithmetic,
the writers would ask for over 1,000 new ones a second, which no real cluster sees. The same trial showed that the first uploads were
signed when the generator was ready, not shortly before the start. Its stagger of 20 s was a mistake too: tables make up the commits that they lack
within the stagger, so the warm-up sent over three times the rate and swamped the nodes. Rows, heads and listings were all right even so.

## What the generator costs

It sent a third of the full load, 3,333 commits a second with all the rest, to a throwaway server that answers at once. Both shared 3 cores
of a machine with a load average over 150, so the latencies mean nothing. It kept the rate, with no miss.

| threads | cores |
|---|---|
| building and signing uploads | 0.43 |
| network | 0.45 |
| engines, readers and the writers' own steps | 0.63 |
| pacing | 0.07 |
| the compiler, still at work after 90 s | 0.2 to 0.5 |
| the process | 1.9, or **570 µs a write**; three machines have 2,400 |

Beside a real cluster at 100 a second, in its first 30 s, the figure was 3,100 µs. Do not size a generator from so short a run.

## What it does not reproduce

- **The largest table** has 10,000 files and 30 columns, not 10 million and 3,000, since its history is really uploaded. `bench load` and
  `bench scale` have the large ones.
- **Files have two or three rows.** At 30 columns the footer and page headers are 3.7 KB of the 5 KB that a file may have on average. So
  compaction and the store see real counts and real metadata, but little data.
- **Engines have tables of their own,** because a plain append cannot land beside native writers. They send no ETag, do not load again before
  committing, and do not retry a 409. A reader that loads reads the manifest list but no manifest, and lists through `T/files`.
- **An engine's CPU is not measured apart.** The nodes' counters are for the whole mix; `bench iceberg` has that cost alone.
- **Collection does not level off,** since it would take a day for the first loads' holds to end.
- **Ticks are all one second apart,** and it is a third of the commits that wait for one, not a third of named writers.
- **A tick passes through few sockets.** Its 2,850 requests take a generator about 45 µs each on four threads, so up to 30 ms if the cluster
  answers at once. Part of that lands in the time of commits on a tick, and `sent late by` does not show it. They are reported apart
  for that reason; to see whether it matters, run the same load from six generators.
- **A tenant belongs to one generator,** so with three the largest tenant has a third of the share that it would have with one.
- **The staggered start assumes one file a commit,** where this load has 1.3 in the present day, and a table that turns hot starts wherever it was in
  its cycle.
- **A run must end within a day,** or the readers' "today" is no longer the writers'.
- The design does not give the bursts' shape, the hot set's pace or the days of history. Those figures are our choice.
