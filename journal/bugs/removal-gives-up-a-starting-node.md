# Removing a node that was starting gave up its last copies

**Found by** an independent tester (a model).

**How it showed.** A node had missed a rebuild. The operator started it and removed it at once, and all 40 files that only it had were lost within seconds.

**Cause.** A removal waited for such a node only if it had answered in the last minute, and one that is starting has not. Nothing told the operator that it might have last copies.

**Fix.** Its groups stay for a minute after the removal, and for as long as needed if it answers in that time. `status`, `nodes remove` and `nodes replace` say what is at stake. We did not refuse the removal, since replacing a dead node is the usual step after a rebuild or a vouch.

**Cost.** Replacing such a node takes up to a minute longer. A start that takes over a minute still comes too late.

**Test.** `PlannerTest#soDoesOneThatIsRemovedWhileItStarts` failed without the fix.
