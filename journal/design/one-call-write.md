# A small write in one call

## The problem

A two-step write is two requests on two ports, one of them signed, with a receipt in between. The writer also needs an S3 client,
vended credentials, field ids, the partition transforms and Iceberg's form of statistics. All that the commit says is in the
file's footer already, so `POST T/files` takes the file and works it out.

The limit for the usual file is one write to the store and one command. Three things threatened it: decoding rows, reading the
catalog before each write, and parsing a hostile footer safely.

## Reading the footer

| option | result |
|---|---|
| Send every file to a child process, as compaction does | not built: a pipe's round trip and two more wakes for each write, and a few processes in the way of all of them |
| Parquet's converter and Iceberg's `footerMetrics`, in the node | 65 µs a file, and unsafe; see below |
| **Thrift's structures with bounded lengths, and statistics straight from them** | 12 µs, with every check |

From reading the libraries, there were two more reasons against the second option. The converter puts every column path that it
meets in a static table, so a tenant could fill the heap with names. And `footerMetrics` passes over a row group that counts its nulls
and has no bounds, so the other groups' bounds would stand for the file, and pruning would hide rows.

Parquet's plain encoding of a bound is Iceberg's binary form for every type but small decimals, so there is little to convert.

These are one thread's CPU time for a file of the `commit` benchmark, the best of eight rounds on a busy machine.

| | 10 columns, 1.3 KB | 10 columns, 1 MB | 100 columns, 12 KB |
|---|---|---|---|
| decode the footer and check the page headers | 6.6 µs | 12 µs | 106 µs |
| **the whole check, up to the catalog's entry** | **12 µs** | **15 µs** | **112 µs** |
| the same, matching the columns anew for each file | 25 µs | | 132 µs |
| the libraries, with no check against the table or the pages | 65 µs | | 234 µs |

So the check costs about what parsing a commit's JSON does, which this route saves, and it does not grow with the rows. Keeping the match of columns for
each table and file schema gains 13 µs by itself. The check allocates 34 KB, most of it inside Thrift. A decoder written by hand could save most of the
12 µs, which is under a hundredth of a write today, so it was not tried.

### A wrong guess that the fuzz caught

`TCompactProtocol` takes a limit for strings, and that looked like enough. A seeded fuzz that measures each round's allocation found one that
took 52 MB for a file of a few KB. The limit does not cover binary fields, which is what bounds and skipped fields are. Only the transport's
message size does, and it is 100 MB by default. The check for reused names had the same hole. Both now use `BoundedThrift`.

## What a footer is trusted for

A two-step writer's statistics are taken on trust, and a lie harms only its own table. The same goes for a footer, so the question is what an
*honest* footer fails to say.

| case | treatment |
|---|---|
| NaNs are left out of bounds, and not counted | The count stays unknown, so readers assume that there are some. A float never proves a partition |
| A bound is NaN | no bounds |
| Writers do not tell the zeros apart | A lower zero becomes -0.0, and an upper one 0.0 |
| A long string's bounds are shortened | They are still bounds, and a transform that keeps the order needs no more. One that is cut inside a character is dropped |
| One row group has no bounds, or no count of nulls | The file has none |
| The old `min` and `max`, or no column order | ignored |
| A partition's column has both nulls and values | two partitions, so it is rewritten |
| `bucket` | proven only by equal bounds |

Missing statistics cost a rewrite only where they were needed as proof: of the partition, or that a required column has no null. The second matters,
since pyarrow and DuckDB write every column as optional unless told otherwise.

A footer alone would accept a file with bytes missing from its middle. So the page headers are walked too: they must fill their column exactly, add up to
its values, and match their checksums if they have any. That is work for each page and none for each row. Damage inside a page without a checksum still
passes, as it does in two steps.

## No read before the write

Events ask the shard to allow writes before each batch, which also gives them the table's version. Here that would be a third round trip in series. A node now asks for
an hour, as credentials do, and remembers the answer for half of it. The layout comes from the cache, and the commit names its version, so the
shard refuses one made with old columns or an old partitioning. The node then tries again, with the same object unless those two have changed. The first write to a
table through a node pays a read and usually a command, as a two-step writer does for its credentials.

The upload is passed to the commit as known, so the store is not asked about it.

Event batches later took over both savings, through `WritableTables`. That removed a quorum read from each batch, and a look-up and a read of the footer from each of its files.
The gain was not timed. A post must not be refused for a column that has since been widened, so a refusal by a remembered definition is judged again by the present one.
The price is that each node writes one batch twice after a table's definition changes.

Rows are now decoded too, and [a small file's are decoded in the node](small-file-check.md).

## What is left behind

Every refusal of a file comes before its first byte is stored. For that a rewrite keeps its output in memory, since its last row may be the bad one.

A resend, a key that was used for another file, or a table that changed since the node last saw it, is found out only by the commit. That object is left to the sweep.

| option | why not |
|---|---|
| Look for the key first | a read on every write, to save an orphan on a few |
| Delete the object | A known upload is safe only because nothing but the collector and the sweep deletes. Someone may have listed and committed it |
| Name the object after the key | A key can be used again once it is forgotten, and its path would then be a live file's |

## Rewriting

The rows are decoded by compaction's child processes and written by its writer, so a file that would exhaust a decoder ends only a child. The first rewrite on
a node starts that process, which takes a second or more.

- Nanoseconds are refused, not rounded. A time with no zone is refused for a `timestamptz`, as in events.
- In a stored file without ids, a name means the first column that had it. Applied here, that would refuse every pyarrow file for ever after a column was dropped
  and added again. A posted file gets ids before it is stored, so there a reused name means the present column.
- A column that has been dropped is refused by name, and accepted by id. A Java client with an old schema sends the second, and could always commit it.
- The first file partitioned by a string failed. `Partitioner` was documented to take UTF-8, but went through Iceberg's accessors, which cast to text. The client had
  been converting around that.

## The client

`append` posts its file if there is one, of up to 1 MiB, and the footer will prove its partition. Under a bucket or a float the server would decode and
rewrite a file whose partition the client already knows, so those still take two steps. A posted file has no count of NaNs, so SQL cannot skip it for a filter such as
`level > 5` until compaction has rewritten it.

## Under faults

`PostedFilesUnderFaultsIT` was written from the API's page, without reading the route. Nine senders post kept and rewritten files while a leader is killed, another is paused and a column is added. Then all nodes
lose their memory at once. Some posts go to two nodes together, and some are never resent. The record of every attempt is held against these promises:

- Only 200, 429, 500 or no reply is seen, and all of a key's successes are the same answer, after the restart and after compaction too.
- A post is there whole and once, or not at all. An acknowledged one is there, and one that got only 429s is not.
- The snapshot that a receipt names is the first with its rows. This is checked for the posts that were resent most.
- Another file under a used key gets a 400, and a kept file is stored byte for byte.

It found nothing in four runs. Another, which counted its answers, had 1,555 successes, 8 unknown outcomes and 368 without a reply, but no 429, so that promise was not put to the test.

## The whole write

`bench commit --one-call` times it against the same command without the flag. [On nine full machines](write-path.md#the-first-round-of-changes) it
shortened a write by a third, for 4% less CPU, in one run each. An earlier trial at 150 writes a second found every write there exactly once, both
ways. It says nothing of the gain: three new nodes shared three cores of a busy machine, and both runs came to about 19 ms of CPU a write, over six times the usual.
The two-step generator builds its files ahead of time and this one builds each when it is due, which counts slightly against one call.

## After the front's rewrite

We aimed at 0.8 ms for a whole write in one call, and at 100 KB allocated. **Both are missed.** These are µs a write on three nodes, from a profile of 10 s within
`bench commit --one-call --rate 3000`, on ten cores of a busy machine, one run each. The first had 3,000 tables, 25 s of warm-up and 0.04 cores stolen. The second had 1,500 tables and 55 s, and up to two cores may have been stolen.
Its build also has other changes to priorities and merging. So only the rows for the check and for allocation are a fair comparison.

| | before | after |
|---|---|---|
| the API's loop | 449 | 355 |
| of which [checking the file](small-file-check.md#checking-flat-files-in-place) | 222 | 111 |
| of which planning and sending the command | 63 | 65 |
| Raft's loop | 284 | 326 |
| the log | 131 | 142 |
| applying, as leader and as follower | 321 | 376 |
| the compilers | 581 | 184 |
| all but the compilers | 1,532 | 1,567 |
| allocated on the API's loop, KB | 146 | 58 |
| allocated in all, KB | 292 | 217 |

The front is now under a quarter of a write, and the total has not moved. **What stands in the way is behind the front:** Raft, the log and applying take 0.85 ms by themselves, and 119 KB.
About half of the first two is the kernel's sends, syncs and wake-ups, which [only larger batches share](write-cpu-account.md). Applying is flat, with no part over 25 µs on the leader, and is done three times.
Followers have since come to [take their leader's rows](shared-rows.md). Giving the table's own row a form that is changed in place was not tried.
