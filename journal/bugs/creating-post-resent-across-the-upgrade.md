# A creating post from 0.2.0 made its table again when it was resent after the upgrade

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A keyed post with `create=true` landed on 0.2.0. After the upgrade its table was dropped or renamed, and the post was resent. It got 200, and the name was back with the rows.
After a rename they were in both tables. A post that first landed on this release gets 410 instead.

**Cause.** [The fix for late posts](creating-post-revives-a-table.md) has the home shard note each such key. Release 0.2.0 wrote no such note, so the key lives only in the table that has lost the name.

**What was done at first.** We left the code unchanged. The case needs a resend, an upgrade and a drop or rename within one key's lifetime, which is an hour by default, and 0.2.0 behaved the same.
The changelog's steps for upgrading say to let such posts finish first, or to wait that long before a drop or rename.

We weighed two fixes later, and built neither. Copying every table's keys to its home shard at the upgrade is a migration across shards, and 0.2.0 did not record which keys were of creating posts.
Refusing to make a table for a key that is dated before the upgrade would also refuse the first posts of senders that retried through the upgrade, and would miss undated keys.

**Fix.** Neither is needed, because the key is still where 0.2.0 left it. A dropped table's rows outlive its request keys, so all that was missing was a way from the name to that table.
A drop or rename now leaves a row at home for a key's lifetime, which leads from the name to the table. A creating post that finds neither a table nor its own note
asks that former table whether it has the key, and gets 410 if so. The first table to lose the name keeps that row, and that is the one which can date from 0.2.0.

We first wrote that row with a command of its own, to leave the rules alone. That gave every drop and rename a fourth step that could fail, so the reservation now writes it.
It costs one more read for each keyed post that is about to make a table. The rule also covers a post that first landed without `create`.

**A second fix.** Keeping only the first table to lose a name was too little for a post that first landed without `create`: if its table was the second, the resend made a third.
`FinalAnswersIT#norIfItsTableWasTheSecondToLoseTheName` showed that as an expected failure. Each loss of a name now has its own row, and the post asks every such table.
So a keyed post that is about to make a table costs one read for each table that has lost the name within the hour. That is usually none. We did not time a tenant that drops one name thousands of times an hour.

**What cannot be fixed.** If 0.2.0 also made the drop or rename, it kept no record of the table's former name. The resend then gets the answer that 0.2.0 itself would have given.

**Tests.** `FinalAnswersIT#norDoesOneThatLandedBeforeTheUpgrade`, which got 200 before the fix, and `#norIfItsTableWasRenamed`. They run no node of 0.2.0: a post without `create` stands in, since that too leaves its key only in the table.
