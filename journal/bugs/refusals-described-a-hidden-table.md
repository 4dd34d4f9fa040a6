# A commit's refusals described a hidden table

**Found by** an independent tester (a model).

**How it showed.** A commit to a table's old name and UUID got 400s that gave its present types and partitioning.

**Cause.** The body was read by the table's layout before the shard checked the name, and after a refusal the name was checked only if the id was a guess.

**Fix.** It is now checked after every such refusal, in a read that was made anyway. Checking first would add a read to every commit. So a large commit can still stage parts in a table that then refuses it; they show nothing and lapse.

**Cost.** None.

**Test.** `test_grants.py#test_a_refusal_does_not_describe_a_hidden_table` failed before the fix. Its cases for posted files and events already passed.

## A large commit staged its parts in the hidden table

**Found by** an auditor (a model), from the note above.

**Fix.** Each part now carries the name, which the shard checks in the command that stages it. So it needs no read after all.

**Test.** `LargeCommitTest#oneUnderANameThatTheTableLacksStagesNothing` failed before the fix.

**What still comes before the check.** The node reads the layout and the store, which changes nothing and is shown to nobody. A large posted file is stored before its commit, if the node remembers that the table had the name.
The first refusal makes the node forget that. The file is then an orphan, just as if the rename had come during its upload, which no earlier check could prevent.
