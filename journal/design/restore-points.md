# Restore points

The default retention says seven days, but also 1,000 snapshots. An independent tester (a model) committed 12 times a second, and time travel
gave 410 after 84 s.

| option | verdict |
|---|---|
| Raise the count. | The tester kept 28,943 snapshots. A load grew from 0.5 MB and 0.05-0.2 s to 14 MB and 1.0-1.4 s. |
| Make real tags each hour. | Not built. Each would change the definition's version, and so refuse the commits that were prepared with the last one. |
| List the points in the head. | Not built. Every commit rewrites the head, so all would pay for 30 entries. |
| Hold each hour's first compaction as it lands. | Not built. Quiet tables would pay too, and it misses the snapshot that stood for a month before a burst of bad commits. |
| Choose just before the count expires a snapshot, and keep the list in a row of its own. | Chosen. A commit compares two ids. Once an hour, or once in 1,000 commits, one searches the retained snapshots. The cost was not timed. |

Hours count from the table's own history and not from the clock, so tables do not all choose at once. A point ends no later than its snapshot would have by age,
so the bound on erasure stands, though a busy table now comes closer to it.

The name of a metadata file decides its content, and says nothing of the points. So only loads list them.

An independent tester (a model) found that points still expired under `gc.enabled=false`, and that raising the maximum count ended them all at once. Both destroyed history for someone who had asked for more.
A point now obeys the minimum and the maximum as any snapshot does, and only the default count spares it: `RestorePointsTest#askingForMoreHistoryEndsNoPoint`.
The tester also found that `DROP SCHEMA ... CASCADE` dropped tables until it met a protected one. It now looks at them all first.

Another tester (a model) read in the source of DuckDB's Iceberg extension that some versions resolve a time from `snapshots`, and so would read across a gap in silence.
A load whose `User-Agent` is DuckDB's therefore lists no points. We did not run that extension. A tagged snapshot from before the retained ones can still mislead it, as in any Iceberg catalog.
