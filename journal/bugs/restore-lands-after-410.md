# A restore was refused with 410, and its earlier copy landed later

## Who found it
An independent tester (a model), checking a record of clients' requests. Its load met the bug by itself on a slow cluster.

## How it showed
A restore had pinned its snapshot when its node was paused. The snapshot expired, so the resend got 410, and the writers went on.
Then the node woke and rolled the table back: 704 rows became 1. A restore by a tag that was removed meanwhile did the same after a 404.

## The cause
`Committer.firstAnswerOrRefuse` kept only a 400 or 409, as [the earlier fix](refused-request-lands-later.md) left it. Any other refusal
was taken to hold for every copy, but the first copy's pin let it outlive the cause.

## The fix
`Failure.isKept` adds a 404 for something in the table, a 410 and a 413. A batch of events asks the same question when it looks for the one post
that is at fault, or a kept 413 would have failed the whole batch. A post with `create=true` keeps the same refusals at the home shard.
`Failure.settlesKey`, which clients use, is unchanged, since a 410 for an old key or a 413 for a long body still settles nothing.

## A 404 for the table itself
If a table was renamed, a resend got 404, and the table got its name back, a stalled copy could still land. The name is not part of a fingerprint,
so keeping that refusal as the others are kept would also shut out a sender that follows the rename with the same key. A 404 that is kept by name
was first rejected too, since a client in doubt takes no 404 for settled, and would never get an answer.

So the table keeps a 400 under the name that was sent, which applies only while it has that name. Once that 400 has been given, it is kept under all names,
as every 400 is. A post or an engine's change without a UUID means whichever table has the name, and its 404 still settles nothing: the manual tells its sender
to make the table and send it again.

## The cost
One log entry and one row for each such refusal of a keyed request. The same bytes then need a new key.

## The tests
`RefusalsTest#aRestoreThatHasPinnedItsSnapshotDoesNotLandOnceItsResendWasRefused` and `BatchingTest#aPostThatWasTooLargeStaysRefusedAndFailsNoOtherInItsBatch`
failed before the fix. So did `RefusalsTest#aRestoreThatFoundNoTableDoesNotLandOnceTheTableHasItsNameBack` and `#aCommitThatIsRefusedOnceTheNameIsBackStaysRefusedUnderAnyName`.

## A large commit that was landing through an outage
An independent tester (a model) later found a second way to the same result. It killed the only node while commits of 1,500 files were landing,
and kept it down for longer than `request-key.seconds`. Each resend got 410, which says to check the request's effect, and the table showed none.
A few seconds later the shard's own upkeep finished the commit.

A large commit writes its keys in its last step. Until then its key looked unknown, and the shard judged the key's age before it asked whether a commit
was landing. Commits, look-ups of a key and recorded refusals all share that check, so all three were wrong. `RequestKeys` now judges no key's age
while a commit is landing. The caller helps that commit to its end and asks again, and so gets the first answer.

`LargeCommitTest#oneThatWasLandingThroughALongOutageIsAnsweredAndNotCalledTooOld` failed in all three ways before the fix.
