# Checks that were eased after they failed

**Found by** a reviewer of the history (a model). Another (a model), who had written none of them, then looked at what each might hide.

**Torture accepts a post's lasting 404** once any copy of that post has gone unanswered. That cannot be narrowed, since such a copy may arrive at any time, and so a 404 that was kept wrongly would pass.
The new load `strict_successions` leaves a name whenever a copy may be about, and accepts no 404. `ResendsIT#aPostThatFoundNoTableDoesNotLandBesideItsReplacement` has the case of the stray copy.

**Four suites got cores of their own.** `NodeDeathIT` and `BalancedAddressIT` share theirs again, now that forwarded commands are resent and starved nodes keep their leaders.
Each passed twice at load averages of 80 to over 200, on cores that other programs also used. Commits resumed within 0.7 to 1.3 s, against the limit of two.
`SparkIT` and `BenchIT` keep theirs. By their tags, it is their own clients that need the CPU: Spark's retries must fit between a writer's commits, and generators must start on time.

**`GoneMachineIT` took 16 s against its 15,** twice, at a load average of 250. Other builds were using its cores. At about 200 it passed with 5.1 to 13.6 s, where a quiet machine takes four.
That fits [a starved start](torture-starves-a-timed-recovery.md), but we did not time the start's parts again. The test is unchanged.

**The backup drill takes a restored table's old snapshot id from the server.** That hides nothing, since the id is only a claim that the checker tests. The rows must be exactly those that the acknowledged commits give for that id,
and it may be no lower than any that was known before the backup began. Likewise an engine's append may pass only snapshots that were listed as compactions, and that no client was told were its own.

**The mixed benchmark's readers pin what they list.** A load's hold serves only Iceberg's routes, so the former 410 was right. The readers still fetch the load's manifest list, and torture and `bench steady` read under holds.
Giving uploads their own threads removed a wait inside the generator, and no check.

**`check` once exited with 1 and named no missing file.** At that time it also gave 1 for most refusals that cut it short. It now gives 4 for those, and `RebuildIT` prints its output.
We cannot tell whether that was the cause, and reading the audit showed no way to pass over a missing file.

**Spark once named a third orphan,** and the test stopped posting its file. It posts again, through a client that sends only one copy. It still requires exactly two orphans, of which neither is live, and it passes.

**Torture had no transactions, grants or rebuilds.** It has [them](../../docs/internals/torture.md) now, as options that `--all` leaves out, and `NamedLoadsTest` shows that their checks can fail. The build does not run them.
Our first rebuild never happened: a survivor that had not rebooted served again without one. A rebuild that really loses writes is still only in `RebuildIT` and the simulation.
