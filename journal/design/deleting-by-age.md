# Deleting by age

## The problem

A node that started 60 days ahead [expired today's rows](../bugs/fast-clock-expires-live-rows.md). We went through everything that a time can delete.

| what | went by | now |
|---|---|---|
| expired rows | the worker's clock, checked or not | the sure time |
| orphans | the shard's wall time, which a lone node's fast clock puts ahead for good | the earlier of that and the sure time |
| snapshots, pins, dropped tables | log time, which only a monotonic clock advances | unchanged |
| metered days | both log time and wall time | unchanged |
| stray pages of results | the node's clock picks them, and the ledger must have forgotten their query | unchanged |
| erasure | the node's clock, but it only hastens the rewrite of rows that are deleted already | unchanged |

## Options

| option | result |
|---|---|
| Use the cluster's time once it is settled | It cures the case that was found. But a lone node is settled at once, and so are three nodes that share a machine. |
| Have the shard check the cutoff | A lone shard's time is ahead too, and never comes back. |
| Let the time for deleting gain at most a day in each day | A clock that stayed wrong would lose a day's rows daily, and a month's outage would take a month to make up. |
| **Believe a jump of over an hour only when it has lasted for a day of running** | A corrected clock deletes nothing. After a real outage, rows and orphans go a day late. |

[An earlier attempt](../bugs/lone-node-fast-clock.md) doubted jumps in the shard's own time, and gave wrong answers after real outages. This one only delays deletions, so being wrong is harmless.

Each worker keeps its sure time in the file `sure-time`, which it writes every ten minutes. A node without that file believes the first settled time.

## What is left

If most machines' clocks, or a lone node's, stay far ahead for over a day of running, they are believed. Nothing could tell them from the truth.
