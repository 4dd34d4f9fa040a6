# A column lost its comment when it became text

**Found by** an independent tester (a model), by reading.

**How it showed.** `ALTER COLUMN ... TYPE VARCHAR` on a `TIMESTAMP_S` column removed what `COMMENT ON` had written.

**Cause.** One field keeps both the declared type and the user's remark. The change cleared it whole.

**Fix.** It keeps the remark.

**Cost.** None.

**Test.** `ToolStatementsIT#aColumnThatBecomesTextKeepsItsComment`.
