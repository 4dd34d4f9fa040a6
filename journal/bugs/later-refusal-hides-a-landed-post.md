# A later table's refusal hides a post that has landed

**Found by** an independent tester (a model), on the fixes.

**How it showed.** A post by name landed in a table. The table was renamed, and another took the name and refused a resend. Once the first
table had its name back, a resend got 400 with the advice to use a new key, which would add the rows twice. Events and posted files both showed it.

**Cause.** `PostsByName.post` asks the home shard for other tables' refusals before it asks the table whether it has the key.

**Fix.** When the home shard has another table's refusal, the node asks this table for the key, and the refusal stands only if the table lacks it.
No copy can land after that look: one under the present version of the name meets the same refusal, and the table turns away one under an earlier version.
While the other table has the name, its own 400 still says nothing of the first table, since keys belong to a table.

**Cost.** A post that meets an inherited refusal takes one more read. It was not measured.

**Test.** `ResendsIT#aPostThatLandedGetsItsFirstAnswerOnceItsTableHasTheNameAgain` was an expected failure, and now also covers `create=true`.
