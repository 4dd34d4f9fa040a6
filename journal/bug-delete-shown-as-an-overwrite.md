# A delete of a file with its delete file is shown as an overwrite

## Who found it
An independent tester (a model), on the fixes.

## How it showed
A native commit with the operation `delete` removed a data file together with its position delete file, while another data file stayed. Spark saw an `overwrite`, so a stream with
`streaming-skip-delete-snapshots=true` stopped with `Cannot process overwrite snapshot`. No row was harmed. That happened in both of two runs. The stream went on if the commit left the delete file, and in both cases on 0.2.0.
SQL's `DELETE` of a partition left the delete file, and did not show it.

## The cause
`Lineage.shownOperation` came with the fix for [jobs that undo a removed delete file](bug-spark-delete-undoes-a-removed-delete-file.md). It judges by totals, so it cannot tell that the removed delete file applied to no file that stays.

## The fix
It is still open.

## The test
`ShownHistoryTest#aDeleteOfAFileWithItsDeletesIsShownAsADelete` is expected to fail.
