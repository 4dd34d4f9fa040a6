# A CSV post that had landed was refused when resent after the upgrade

**Found by** an independent tester (a model).

**How it showed.** Its resend got 400 for doubtful quotes, and following the advice doubled its rows.

**Cause.** A resend counts the post's rows again for its reply, and did so under the stricter rule of this release.

**Fix.** The count reads the text the same way, but raises no doubt about quotes or totals.

**Cost.** None.

**Test.** `ExportedFilesTest#aPostThatHasLandedGetsItsFirstAnswerThoughItsQuotesAreInDoubt` failed before the fix.
