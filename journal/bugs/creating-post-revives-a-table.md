# A late copy of a post revived a dropped table

## Who found it
An independent tester (a model), checking a record of clients' requests. The empty table was a known issue.

## How it showed
A post with `create=true` landed, and its table was dropped. A copy that had waited in a paused node then made the table again, with the dropped row in it. After a rename,
`tallyhouse ingest --create` did the same with its own resend. Also, a post that got 429 left an empty table behind.

## The cause
The post's key lived only in the table, and the table was made with no key, before the events were written.

## The fix
The first idea was to give the create a key derived from the post's. That covers only the post that made the table, and a sender puts `create=true` on all of them. Having the home shard
remember each name's former tables would cover those too, but leaves a gap between that look-up and the create.

So each keyed post with `create=true` has the home shard note that it has met a table, under the key that its create would use. One row decides both. A post that has met a table
and finds none now gets 410, and the message names its key. A 409 would have promised that no copy landed.

A new table is staged, gets the events, and only then its name. If another post wins the name, the events go to that table, and the staged one lapses.

## The cost
A log entry and a row in the home shard for each keyed post with `create=true`, which batching does not share. Such posts need that shard to have a leader. Posts that race to
make a table each write a staged one. Speed was not measured.

## The tests
`FinalAnswersIT#aLateCopyOfACreatingPostRevivesNoTable` and `RefusalsTest#aCreatingPostThatIsRefusedForNowLeavesNoTable`.
