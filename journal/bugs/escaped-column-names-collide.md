# Two columns whose escaped names are equal made posts fail with 500

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** With the columns `a-b` and `a_x2Db` in one table, posted events, and posted files that must be rewritten, got 500. Compaction and the Java client use the same writer.

**Cause.** Iceberg's Parquet writer escapes names as Avro needs them, so both become `a_x2Db`, and it has no way to take other names.

**Fix.** The writer is given a schema in which the name that needs escaping is padded with `_x0` until it is unique in its struct. Readers go by field id. Our checks of a file's names
ignore the padding, so they still know the column.

Two partition fields with such names failed as well, inside Iceberg's own class for partition values. No Java engine could use that table, so such a spec is refused when it is made.

**Tests.** `NewColumnsTest#namesThatAreEscapedAlikeInFilesStayApart` and `test_compaction.py#test_columns_whose_names_are_escaped_alike_are_written_merged_and_read`.
