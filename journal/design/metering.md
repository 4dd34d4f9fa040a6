# Metering and quotas

## The problem

A vendor could not bill a tenant. `tenant usage` counted in each node's memory, and a rolling restart reset it. Stored bytes took a walk over every table, and a
query's record had no CPU time. Whatever replaced that could add no work that grows with the catalog, and at most 2% to a write's CPU.

## Where a commit is counted

| option | verdict |
|---|---|
| In the gateway's memory, sent to the home every few minutes | Weighed. A kill loses counts, and a commit whose outcome is unknown is counted twice or never. Stored bytes cannot be counted so at all, since one lost change is wrong for ever. |
| Hourly rows in each table shard, summed when they are read | Weighed. It needs no protocol, but 30,000 busy tables make up to 30,000 pairs of tenant and shard, or 285 million rows in 13 months. A quota also needs the sum in one place. |
| One row for each tenant in the table's shard, written by every commit | Built first. It was exact, but an append wrote 4 rows and not 3, and read 7 and not 6. `CommitCostTest` refused it, and was right. |
| Counts only in the table's own row, collected before each report | Weighed. A busy table pays little, but one that commits twice a minute pays about six row operations a commit. |
| **Both: a table that committed in the last 10 s keeps its counts in its own row, and any other writes through** | A busy table's append reads and writes the same rows as before. |

A split needs almost no code, because a shard's meter holds *changes*, and never a size. The parent keeps what happened there, the child counts what happens next, even if that
is negative, and their sum is right at every moment. My first design moved each table's size from one meter to the other, which would have counted it twice from the child's first
report until the parent had discarded its rows. A table's row says how much of its size has been counted, so the walk that follows an upgrade counts old tables by the same code.

## From a shard to the home

A meter has totals of all time, and its leader sends those, not differences. The home keeps the last totals of each shard and adds what is new. So a report can be lost, repeated or
late, and a home that went back in time is healed by the next one. Each leader repeats all its meters once an hour for that reason. An index of changed meters keeps idle tenants out of every other round.
Counts are high-water marks, so a rebuilt shard is never billed twice. Sizes follow the newest pair of era and version.

A meter also keeps its totals at the end of each hour until the home has them. Without that, an outage would move usage to a later hour, or month.

SQL's costs arise in a worker, so they wait in its memory for up to 30 s. It sends differences, under its run's id and a number, one report at a time. Totals would not do here,
since the home would have to remember every run of every worker for each tenant. The ledger's own commands could have carried the CPU time of queued queries, but direct reads have no
command each, and one path is better than two.

## In the home

One row holds a tenant's day: its opening size, and the hours in which something happened. An idle tenant writes nothing, and its storage is carried forward when it is read. A month of 4,000 tenants is then
124,000 rows, where hourly rows would be 3 million. The rows lie outside the range that a deletion erases, because a deleted tenant still has an invoice to pay.

## Quotas

The node knows who is over a quota, since a tenant's standing comes with its keyring, and is sent to all nodes when it crosses a limit. But refusing at the gateway would be wrong twice.
A resend of a commit that landed must get its first answer, and an engine's delete is an overwrite that adds files. So the node only marks the command, and the shard refuses it after the key's check,
if the table would gain rows. Judging by bytes would refuse a delete, which adds a delete file. The ledger refuses SQL in the same way.

## Figures

`bench invoice` seeds 4,000 tenants that were busy in every hour of 31 days, and checks every line. On one node with a heap of 1 GB, which shared 16 cores with a load average of about 150,
five calls in a row took 1.95, 1.32, 0.98, 1.08 and 1.02 s, against a target of 5 s. Shards are read one after another, so there is room to spare. Three nodes were not timed, and stolen CPU was not recorded.

The cost to a write's CPU has been counted, but not timed. A busy table's append touches no more rows than before, and an idle table's reads one more and writes one or two. Each busy table then costs about six row
operations in each report, and each active pair of tenant and shard about eight. The one profile that was tried failed while it seeded, on an overloaded machine, so the bound of 2% is unproven.

An end-to-end trial posted files through a kill of the table's leader, a split and a rolling restart of three nodes. Events, commits and bytes equalled what had been acknowledged, and no CPU time was lost.
It took over 400 CPU seconds, so `SplitShardsIT` now makes the same check with the kills, splits and restores that it already has.

## What stands in the way

- Retained snapshots and dropped tables are not billed, because no row totals their bytes. A tenant that overwrites its tables all day stores far more than it pays for.
- Uploads that are never committed are neither billed nor capped, until the sweep removes them.
- A shard that is rebuilt from before a split, or a child that is rebuilt without its tables, leaves its tenants' sizes wrong by what was lost.
- A tenant over its CPU quota can still compute in the subquery of a `DELETE`.
- The node's own share of a query, which is planning and downloads, is not in its CPU time. Nor is a direct read that gives up and is queued.
