# A rewrite of a partition's delete files is refused on every try after a restore

## Who found it
An independent tester (a model), on the fixes.

## How it showed
A table had `write.delete.granularity=partition`, data files that a restore had revived, and some positions of a file that was gone. Spark's `rewrite_position_delete_files` began after the restore,
and got 409 with "run it again" in each of six tries. It passed without the restore. No row was harmed.

## The cause
`DroppedDeletes` refuses a rewrite that drops positions while a revived file is left with no delete file that names it alone. The commit does not say when its job began, and a delete file for a whole partition
does not say which files it covers. So a fresh job looks like one that began before the restore, and that one would bring deleted rows back.

## The fix
Only the old and new delete files tell the two jobs apart, so a commit that would be refused now reads them. It lands if every position of a doubted file is kept. That costs one read of those files. If they are not Parquet, or have over 50 million positions in all, it is refused as before.
The rule accepts new delete files that each name one data file, and stops applying once the revived files have been rewritten.

## The test
`MovedRowsIT#afterARestoreAJobMayDropOnlyDanglingPositions` failed before. It replaces an expected failure in `AncestryTest`, whose files had no rows to read.
