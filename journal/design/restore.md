# Restoring a busy table

A restore commits the difference between the head and an old snapshot, on condition that the head has not moved. Torture found that on
a busy table it lost all 50 of its races: a difference of over 512 files is staged, and an append always came first.

| option | why not, or why |
|---|---|
| Keep the staged parts, and add only what changed | A merge meanwhile removes files that those parts remove, so they would need editing. The last delta still races. |
| Let the shard work out the difference while it lands | No race, but a second kind of landing, with its own checks and totals. |
| **After two losses, pause the other writers under a lease** | The commit is unchanged and still compares the head, so a pause that lapses costs only another try. |

The lease is twice the last attempt's time and a second, up to 30 s. Restores pass one another's pauses, since one of them then wins.
