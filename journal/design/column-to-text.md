# Turning a column into text while events stream

**The problem.** A `user_id` whose first value is 17 becomes a `long`, and `"anon-1"` can then never land. An independent tester (a model) met this in
their first stream. `CREATE OR REPLACE TABLE ... AS SELECT` can change a type, but it starts over after any other commit, and a streamed table has several each second.

| option | why not, or why |
|---|---|
| Change only the schema, and cast as files are read | Iceberg has no such promotion, so outside engines could not read the old files |
| Add a text column, fill it, then drop and rename | Several commits. Events that come in between fill only the old column, and a crash leaves the table half changed |
| Pause the writers for the whole rewrite | Simple, but the pause grows with the table |
| Rewrite in passes, and pause only for the last | Chosen. Only this one was built |

Each pass pins the head and reserves its files from compaction, and converts the files that no earlier pass has. Once a pass takes under half a second,
or after six, the next also pauses the writers, for the last pass's time and one more second. The commit is an ordinary replacement that asserts the pinned head. So the pause only helps it win, and
a pause that lapses or a worker that dies loses nothing. After a lost race the pause doubles. Columns that events add meanwhile cost no work, since the converted files still read
under the wider schema. A pass whose source files or their deletes have changed is done again.

**Figures.** Three nodes with 1 GB of heap each shared four cores of a busy machine. Three senders posted 100 events at a time with `on-error=skip`, one of them
with a `user_id` of `"anon"`. Each case ran once. In each, the table ended with exactly the rows that the replies had confirmed, each once, and resends after the change got their first replies.

| rows | the statement | the slowest post meanwhile |
|---|---|---|
| 1 million, on nodes that had just started | 6.8 s | 1.8 s |
| 10 million | 15.1 s | 1.8 s |
| 1 million, and a node killed after 1.5 s. We did not check whether it was the statement's worker | 3.5 s | 1.6 s |

**What is left.** Nothing ends the pause when the commit lands, so writers always wait for over a second. One `DELETE` of an old row costs the whole first pass, so
a table that is edited more often than it can be rewritten gets 409 in the end. As after any replacement that changes a type, later commits have their files' footers checked. We did not measure that cost.

**Tests.** `SqlConflictsIT#aColumnBecomesTextWhileEventsStream`, `SqlConflictsIT#aColumnBecomesTextWithWhatAnotherDidMeanwhile` and
`SqlConflictsIT#onlyTheTypeChangesWhenAColumnBecomesText`.
