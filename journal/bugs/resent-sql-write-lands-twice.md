# A resent SQL write landed twice after a rebuild

**Found by** an independent tester (a model), on the operator's tools, and by a review of [an earlier fix](sql-writes-run-again.md).

**How it showed.** One holder of shard 1 was down while a keyed `INSERT` landed in a table on another shard. The other two lost their disks, and the shard was rebuilt. The client's resend became a new query, and the row was there twice.

**Cause.** The rebuild lost the key with the query, and the ledger took any unknown key for a new one.

**Fix.** The ledger keeps the time of its last rebuild or restored backup. A submission with an unknown UUIDv7 key from before that time is marked as the open queries are: it may read, and a write fails with 500 and says to check and use a new key.
Keys that a node makes for unkeyed requests are exempt. A power cut sets no such time, so a write that is resent through one still lands.

**Cost.** A write that was first sent during the outage gets the 500 too, though it never ran. A client whose clock is behind gets it for that much longer after the rebuild. The ledger has one more row.

**Still open.** A resend writes again in three cases:

- Its key is no UUIDv7. `QueryLedgerTest#norDoesOneWhoseKeyHasNoDate` is expected to fail.
- Its client's clock was ahead by more than the time from the submission to the rebuild. A margin would fail every client's first writes after a rebuild.
- Volumes were rolled back block by block, to a moment at which the ledger lacked the query and the table had its rows. That looks like a power cut. `QueryLedgerTest#norOneThatARollbackOfAllVolumesLost` is expected to fail.

We weighed two ways to cover all keys, and built neither. Distrusting undated keys would fail every write with such a key, new ones too, for an hour after a rebuild, or after a move of the nodes' directories.
Deriving the commit's key from the client's would not stop a cancelled write, and a second `CREATE OR REPLACE` could ask another shard than the first did.

**Test.** `QueryLedgerTest#aResentSubmissionThatARebuildLostDoesNotWriteAgain` failed before the fix. `#aRebuildSparesResentReadsAndTheKeysThatNodesMake` and `#aWriteThatWasSentThroughAPowerCutStillLands` guard the other side.
In the tester's case on five real nodes, the resend now fails with 500, the row is there once, and a write with a new key lands within a second of that. The case of a backup was not run.

## The console's keys

The console was our one client whose keys had no date. A tenant's session now sends UUIDv7 keys. Dating them by the browser's clock was rejected, since a clock that is an hour slow would get 410 for every change.
The console reads the cluster's time from each new token's expiry instead. The operator's session has no such token and runs no SQL, so its keys stay undated.

A kept key can now grow too old. Its 410 settles it: the page says that the change may have been made, and the next press uses a new key. Before, such a resend ran again with no warning.

`test_console.py#test_keys_are_dated_by_the_clusters_clock` and `#test_a_resend_that_is_too_old_says_so_and_frees_its_statement` failed before the fix. No browser was run across a rebuild.

## Keys that cannot show their age

The first of the two ways above is now built, since a refusal that says why is better than rows added twice in silence. For as long as keys last after a rebuild, an hour by default, a write fails with 500 if its
unknown key has no date, or one that is over 5 s ahead. The error says to use a UUIDv7 or no key. Reads are not affected, and our own clients send dated keys.

One case is left. If a clock was ahead by more than the outage, and the resend comes after the real time has passed the key's, the key looks exactly like a new one.

`QueryLedgerTest#norDoesOneWhoseKeyHasNoDate` was an expected failure and now passes, as does `#norOneFromAClockThatIsAhead`. `#anUndatedWriteThatRelease3TookAfterARebuildStillLands` guards the replay of older logs.
