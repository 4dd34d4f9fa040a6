# A delete of a file with its delete file is shown as an overwrite

## Who found it
An independent tester (a model), on the fixes.

## How it showed
A native commit with the operation `delete` removed a data file together with its position delete file, while another data file stayed. Spark saw an `overwrite`, so a stream with
`streaming-skip-delete-snapshots=true` stopped with `Cannot process overwrite snapshot`. No row was harmed. That happened in both of two runs. The stream went on if the commit left the delete file, and in both cases on 0.2.0.
SQL's `DELETE` of a partition left the delete file, and did not show it.

## The cause
`Lineage.shownOperation` came with the fix for [jobs that undo a removed delete file](spark-delete-undoes-a-removed-delete-file.md). It judges by totals, so it cannot tell that the removed delete file applied to no file that stays.

## The fix
The catalog has the removed files at hand when it lands a commit. It now notes in a native delete's snapshot that every removed delete file names a data file that went with it, and such a snapshot is shown as a `delete`.
That costs one new field in the snapshot. Speed was not measured.

Any other removed delete file counts as gone with its data if its partition has no data file left, which takes one seek for each partition.

In doubt it is still an `overwrite`: if such a partition keeps a file, if an equality delete of the whole table is removed, or if the commit has several snapshots or is large enough to be staged.

## The test
`ShownHistoryTest#aDeleteOfAFileWithItsDeletesIsShownAsADelete` failed before the fix. `#butNotIfItAlsoBringsBackRowsOfAnotherFile` guards the other side.
`#aDeleteOfAPartitionWithADeleteFileThatNamesNoFileIsShownAsADelete` was an expected failure until the rule for partitions, and `#butNotIfAFileOfThatPartitionStays` guards that rule.
