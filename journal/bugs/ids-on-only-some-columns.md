# An engine read nulls from a file with ids on only some columns

We knew of it from the work on [column identity](../design/column-identity.md). Our readers take the columns without ids by name. Iceberg's Java reader drops the name mapping as soon as a file has one id, so it gives null for them, and an engine's `UPDATE` or rewrite then stores those nulls.

No metadata of ours can change that reader, so a commit now refuses such a file and says which column lacks its id. It does so even if the table does not have that column yet, since adding it later would bring the disagreement back.
A posted file is still taken, because it is rewritten with ids. Files that are already in a table are read as before, and compaction or an `UPDATE` in our SQL gives them ids.

It costs nothing beyond the [read of the footer](misnumbered-file-skipped.md). `ColumnIdentityIT#aFileHasIdsForAllItsColumnsOrForNone` shows it.
