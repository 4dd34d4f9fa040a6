# Commits of many files

## The problem

One thread applies a shard's commands. A commit of 100,000 files writes about 300,000 rows, and every other table in
the shard would wait for it. Yet it must appear all at once.

## Options

We reasoned through these and built the last.

| option | other tables wait | the cost |
|---|---|---|
| Store the parts, then apply them all in one command | for the whole commit | simplest, but one tenant's large commit is everyone's p99 |
| Write entries under a stage id, and publish by mapping that id to a snapshot | one part | an entry's key holds its snapshot id, which is not known until publishing. Every reader would have to resolve stage ids, removals would need intents that other commits can break, and a background job would rewrite it all |
| **Store the parts, reserve the table, check each part, write each part, move the head** | one part | the table's own writers wait for the whole commit |

The reservation fixes the next snapshot id. Entries added by it are above the head and so invisible, and entries
removed by it are still in the head's range, so no reader knows that staging exists. Small commits run the same three
steps (check, write, publish) inside one command, so the rules are written once.

## What makes it safe

- Every check comes before the first write, and nothing that could change a check's answer (another commit, a rename,
  the fence, dooming) runs while the table is reserved. After the checks the commit cannot fail, so it needs no undo.
- Anyone may advance it. A writer that finds the table reserved helps and then retries, and the shard's own tidying
  takes over after 2 s, so a dead gateway blocks nothing.
- A request of several snapshots is flattened first: a file that one adds and the next removes becomes one entry with
  both ends. The parts can then be checked in any order.

`LargeCommitTest` kills the sender after each of the commands.

## Fifty writers of many files

One wide table with about 50 writers, each committing tens of files and sometimes hundreds, had a p99 of 2.5 s on a busy cluster, and its tenant's pins got 429.
`bench wide` now has that load. On ten otherwise quiet cores, `4c02d3cf` gave it a p99 of 272 ms, so **we did not reproduce the 2.5 s**, only its causes.

| suspect | what we found |
|---|---|
| staging | The main cause. A file with statistics for 100 columns is 3.3 KB, so 320 of them passed 1 MB. Beside another tenant the parts then shrank to 128 KB, and 800 files took 21 parts and 63 round trips, one after another. The table was reserved for 42 of them. |
| rows for each partition | Not the cause. All of a commit's applying was 43 µs a file on each replica, of which its rows were a third, its statistics a quarter, and the look-up of its path a fifth. |
| parsing | 105 µs a file, which [the new reader](commit-json.md) lowers. |
| request memory | A body is charged about eight times its size, so six commits of 800 files filled a tenant's share. A pin is refused when that is four fifths full. |
| the pool of long work | Compaction's looks at 3,000 partitions took 2.5 times the CPU of the commits, under a kind that has eight shares to their one. By arithmetic, a pool of two places leaves large commits 0.13 cores, and they need 0.09. We think that this made the seconds, but did not show it. |
| footers | A receipt spared a file's footer only if the file had exactly the table's columns. On a table that is sparse or keeps changing, every footer was read. |

### Options for an append of hundreds of files

Only the last was built. The others were weighed by counting round trips, which take 2 ms on a quiet cluster and 20 ms or more on a busy one.

| option | verdict |
|---|---|
| Check each part as it arrives, and reserve the table only to write | A path may be added between its check and the landing, so the look-ups must be repeated. It saves only the sums, and leaves half of the round trips. |
| Keep a large append young, in its parts, and seal it in the background | Landing would cost nothing. But the open chunk is sealed whole, and at 800 files a second every listing would read megabytes of it. |
| Store the parts, and apply them all in the landing command | It spares the log one large entry, but writes each byte twice, and holds the shard for as long as the next option. |
| **Send a blind append of up to 1,024 files and 3.75 MB as one command** | One round trip, no reservation, and no change of format. |

**It costs the shard's other tables.** By the 43 µs above, they wait up to 45 ms behind such a command, where 1 MB took 14. Under this load that is about 1% of one shard's time.

The other changes:

- A commit that is still staged has four parts in flight, and then two steps. Its small parts are bounded by their 64 files, and no longer by 128 KB.
- A tenant's large commits are read 16 MiB at a time, and the rest wait in their sockets (`LargeBodies`). A separate budget for small requests was the alternative, but the large commits would still have been refused.
- Large commits have four shares of long work.
- Files whose receipts have the same digest of their schema share one look at a footer (`SampledFooters`). That holds only if readers keep the file's own ids, since the receipt confirms the statistics by those.

### Results

These are single runs of `bench wide --seconds 20`, with three nodes and the generator on ten cores, while the machine's other 22 were very busy. Each has 332 commits of many files, so its p99 is the fourth slowest.
The later build also has the new readers of JSON and of footers. We did not time the changes apart. No request was missed. Times are in ms.

| | `4c02d3cf` | `e993320f` | and with `--changing-columns 2900` |
|---|---|---|---|
| cores that the host took away | 0.51 | 0.10 | 0.07 |
| a commit of many files, p99 | 272 | **120** | **109** |
| of tens, p50 and p99 | 14, 52 | 11, 42 | 11, 41 |
| of hundreds, p50 and slowest | 75, 348 | 47, 175 | 54, 146 |
| one file to that table, p99 | 13 | 11 | 67 |
| one file of another tenant, p99 | 16 | 20 | 15 |
| a pin, p99 | 11 | 10 | 16 |

The nodes were still compiling, which took over a third of their CPU. We did not run the old code with changing columns.

### What stands in the way

- A commit's stages still follow one another: the body arrives, is parsed, replicated and applied. Parsing could begin with the first file.
- A change of schema makes each commit that is under way start again, since it names its schema. Single files then wait for a layout of 3,000 columns to be parsed.
- An append of over 1,024 files, and any other commit of over 512 changes, still reserves its table while it is checked.
- We did not run long enough to see whether compaction keeps up with this load, or whether the table's writers are slowed after five minutes.

## Removing any number of files

`TRUNCATE` listed its files into one request, and so stopped at 100,000.

| option | verdict |
|---|---|
| One row that ends every file added up to some snapshot | It would take no time. But listings, changes, manifests, restores and garbage all find a removal in the file's own entry, and it does nothing for partitions. Not built. |
| Several commits | Readers would see part of a statement. |
| **The gateway lists the files and stages their removals, a page at a time** | No stored form changes, and memory is bounded. The table's writers wait while it lands. |

A `DELETE` may skip reading only if its condition holds for every row of each partition. The filter that prunes a scan passes *at least* the wanted rows, so it cannot show that.
`RejectedRows` derives the opposite from the same plan: a filter that passes at least the rows that the query drops. A partition that this rules out is whole. `RejectedRowsTest` has DuckDB judge both.

Our first version never applied to `ts >= a AND ts < b`. DuckDB makes that a `BETWEEN` with an open end, which pruning took for closed, so every such scan also listed the next day.

Only a statement with over 100,000 files goes this way. A smaller one still reads its rows, so it stays right even for a file that its writer put in the wrong partition.

Each writer that finds its table reserved used to send steps of its own. Over a landing of minutes, their resends would have put hundreds of steps into one log entry. A node's waiting writers now share each step, and give up after 20 s.

One run of `bench largest --factor 0.05 --delete --seconds 15 --warm-up 10` on `e993320f` had ten cores of a busy machine, whose host took 0.10 away. The table had 500,000 files and 50,000 snapshots, a twentieth of full size.

| | |
|---|---|
| a commit to it, p99 | 5.22 ms, against 5.28 for a new table |
| a `DELETE` of 269,600 files | 19.4 s |
| a `TRUNCATE` of 234,733 | 15.3 s |

That is 70 µs a file, so emptying the largest table would take 12 minutes, and stop its writers for much of that. Each removal is staged, checked and written, and both of the last two look up its path and read its chunk.
A step that marked a range of entries' keys would need neither look-up. Inside a transaction the limit of 100,000 files stays, since its later statements see a list of what it removed.
