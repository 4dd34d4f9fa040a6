# A plain write cleared the retention on `main`

## Who found it
An independent tester (a model), on the change that made retention on `main` count.

## How it showed
A table kept 2 snapshots by its property, and 50 by the retention on `main`. After one PyIceberg append, or a `CREATE OR REPLACE TABLE` with a new column, the
retention was gone. Eight of ten snapshots expired within seconds, and a restore got 410.

## The cause
`set-snapshot-ref` both moves a ref and states its retention, and the catalog took a missing retention as an order to clear it. Java's client repeats the
retention with each append, but PyIceberg does not. A replacement removes `main` and sets it anew, which cleared it too. That was harmless while the
retention was only shown, and became a loss once expiry obeyed it.

## The fix
A commit that makes a snapshot never clears the retention of `main`, though it may set another. Only a commit that makes none clears it.

## What it cost
Nothing in speed or format. A client cannot clear the retention in the same commit as a write, and a replaced table keeps it, as it keeps its properties.

## The test
`IcebergRetentionTest#aWriteThatSaysNothingOfRetentionKeepsThatOfMain` in `iceberg`, for an append and for replacements with and without rows. All three failed before the fix.
