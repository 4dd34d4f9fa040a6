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

## The commit alone was not the job

The first headline, 6 ms, had its files uploaded beforehand and ended before compaction began. With live uploads on nine machines,
p99 was 31 to 62 ms. So uploads are now live by default, and a report's first line says which of three things it timed.

**Child processes.** Compaction decodes in child JVMs, which the node's own CPU figure leaves out. The generator cannot see another
machine's processes, so the node exports the sum: its reaped children's time, and each living descendant's. A child that exits
between those two readings would count twice or not at all, so the reading is repeated if the first has changed. In a small steady
run on a busy machine the children had 4% of the CPU.

**Packets and flushes** come from the kernel, so a redesign cannot change what they mean. Counting our own frames and syncs would
miss acknowledgements and RocksDB's writes. The price is that they are the machine's: on a shared one we read 160 packets a write,
with other clusters' among them. The boot id would be the obvious name for a machine, but clones of one running image can share
it, so nodes count as one machine if their URLs have one host.

## Starting in the steady state

At `peak` a table gets a file every 3 s and a turn after about 74, so its cycle is 222 s. We weighed three ways in, and built the last.

| way | lead-in | |
|---|---|---|
| run until the phases drift apart | many cycles | a cycle varies by only about 24 s, so the waves would outlast the run |
| give each table 0 to 63 files first, at full speed | about 100 s, and as long again to settle | no table starts in its 30 s of waiting, so turns come 15% too fast and then pause; and it needs a second plan and ledger |
| start each table at a random age within its cycle | 225 s, and a retention | exact, and it is one plan, whose every row is checked |

The plan is drawn at the full rate, and a table's commits before its start are left out. With even traffic the rate then climbs in a
straight line, which is the warm-up too. With the default skew, slow tables have cycles of up to 15 minutes. They make up their
missing commits early in the stagger, while the rate is low: it then climbs from 4,200 a second and never passes the 10,000.

The stagger knows compaction's thresholds, which may change. So the report does not take the steady state on trust, and gives the
files compacted and the objects collected for each write. At 75 writes a second, over 90 s, both were 0.95. Live files went from
8,152 to 8,554, snapshot rows from 2,739 to 2,619, and garbage files from 1,917 to 1,987.

**Short request keys broke the check.** A commit of unknown outcome is resent after the run, by when a key of 30 s has expired and
the answer is 410. Resending at once would add load just when the cluster struggles. The check now asks of such a commit that its
rows are all there or all absent. It stays a miss.

**Memory.** Ten minutes at 10,000 a second are 7.6 million writes with the lead-in. Their plan measured 304 MB, and the arrays
beside it add 52 bytes each. Upload receipts would have been more than both, and are now dropped once the commit is answered.

**The scrape showed in the figures.** In that small run the two worst seconds were the first two, with a p99 of 210 ms against 71
for the next. A scrape took 40 ms on that busy machine, and every generator sends one to every node at that moment. We did not
prove the link, but the opening scrape now comes 2 s early.

## Several generators

Each could have run a third of the rate on tables of its own, but three small Zipf distributions are not one large one: the busiest
table would get 123 commits a second in place of 286. So each draws the whole plan from the same seed, and keeps every third table.
Every latency in a report carries its histogram, and so does every second, so that merged percentiles and worst seconds are true ones.

**Why generators died under overload.** On 27 machines all six died while reading their own CPU time. A generator could open 512
connections to each of 54 ports, which is 27,648, and our machines allow 20,000 descriptors. `ProcessHandle.info()` reads
`/proc`, and we confirmed that with no descriptor left it returns nothing. Failed dials would also explain the requests that were
"not sent" at twice `peak`, so those may not have been the cluster's fault. We have not rerun that cluster. The driver now takes
at most half of the free descriptors, CPU time comes from a call that opens no file, and scrapes have connections of their own. A table
that cannot be read afterwards is a problem in the report, where it used to end the run without one.
