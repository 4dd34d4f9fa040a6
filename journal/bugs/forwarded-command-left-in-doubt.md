# A command that was forwarded to a paused leader got status 500

**Found by** `bench mixed`, and left open by [the fix for a leader's own commands](a-deposed-leader-answers-500.md).

**How it showed.** Twelve writers sent Iceberg commits without keys through three real nodes of 0.4.0. Each node was stopped once for 1.6 s, and three commits got
"the leader did not answer". Stock Iceberg clients do not resend after a 500.

**Cause.** The forwarding node knew no index to watch. It could not send the command again either, since the old leader might have replicated it, or might be elected again and only then read it.

**Fix.** A forwarded command has an *origin*, which names it, and a *basis*, which is an entry that its leader had applied. A leader takes the command only in the term of that entry, and logs the origin with it.
Every replica remembers the last megabyte of such commands' replies, for each of four terms. A sender that gets no answer asks the next leader. Once that leader has applied an entry of a later term, it either has the reply,
or knows that the command has lapsed and may be sent again. It says that it does not know if it may have forgotten the command, or has started since the basis.

We rejected a resend under the request's key. Stock clients send no key, and creates, pins and the ledger of queries would each have needed the same.

A leader that was itself paused for over 2 s also gave up its own entries as soon as it woke. It now first runs for a second, in which it hears what became of them.

**Cost.** A forwarded command takes about 15 more bytes in the log, and any other two more. A node's first command in each term takes one more round trip. A replica keeps up to 4 MiB of replies.
If no leader follows, the 500 comes after the 3 s of the search, where a broken connection gave it at once. We did not measure throughput.

**What remains.** The outcome is still unknown if no leader is found in 3 s, if a connection breaks and the same leader has not applied the command, or if the leader itself is cut off from its followers.

**Tests.** All five cases of `ForwardedCommandTest` failed before the fix, and so did `DeposedLeaderTest#aLeaderThatWasPausedPastACommandsTimeStillLearnsItsOutcome`. `ForwardedRepliesTest` guards the limits of the memory,
and the simulation checks that no command is applied twice. With the same three pauses on real nodes, all 6,835 commits succeeded.

The new messages changed every seed's course, and `PlantedBugsTest` then missed its commit beside a staged one. With that bug planted, 12 of 400 seeds failed, but none with a report that the test listed.
Three of them reported that conflicting commits had both landed, which is harm of that bug too, so the test now accepts that report. Its seeds and their limit are unchanged. Without a planted bug, 3,000 other seeds passed.
