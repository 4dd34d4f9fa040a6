# A later table's refusal hides a post that has landed

**Found by** an independent tester (a model), on the fixes.

**How it showed.** A post by name landed in a table. The table was renamed, and another took the name and refused a resend. Once the first
table had its name back, a resend got 400 with the advice to use a new key, which would add the rows twice. Events and posted files both showed it.

**Cause.** `PostsByName.post` asks the home shard for other tables' refusals before it asks the table whether it has the key.

**Fix.** It is open.

**Test.** `ResendsIT#aPostThatLandedGetsItsFirstAnswerOnceItsTableHasTheNameAgain` is expected to fail.
