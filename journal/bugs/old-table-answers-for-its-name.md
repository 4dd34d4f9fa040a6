# A dropped or renamed table answered for its name's next table

## Who found it
Two independent testers (models), on the clients and on the catalog.

## How it showed
A sender's keys named its batches. The table was dropped and made again, and the batches were sent again. Through a node that had served the old table, each got 200 with
the old receipt, and the new table stayed empty. A restore that was resent after a rename got 200 from one node and 404 from the others, and restored
the wrong table once another had the name.

## The cause
A node caches which table has a name, and relies on the shard to refuse a stale guess. But the shard looks at a commit's key before its name, so that a resend
is answered after a rename. For a request with no UUID, that turned the guess into an answer.

## The fix
A reference that comes from the cache is marked `byName`, and for such a one the shard checks the name first. The cache then drops its guess as it does for any other call.

A restore should get its first answer after a rename, and must never reach a second table. So a keyed one without `table-uuid` first has the home shard tie its key to the table that has
the name. If another table has the name by the time of a resend, that cannot be told from a new request with an old key. It gets a 410 that gives the key and the first table's UUID.

## The cost
A post without `table-uuid` that is resent after a rename gets 404 from every node, where one node used to give its first answer. A keyed restore without it costs a log entry and
a read in the home shard. Commands have one new field, and the home shard one new command. Speed was not measured.

## The tests
`FinalAnswersIT#postsLandInTheTableThatHasTheNameWhateverKeysItsLastTableKnew` and `FinalAnswersIT#aResentRestoreFollowsItsTableAndSparesTheNamesNext`.
