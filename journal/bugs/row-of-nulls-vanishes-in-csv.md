# A row of nulls vanished between raw-csv and ingest

**Found by** an independent tester (a model).

**How it showed.** Three rows that `sql --format=raw-csv` printed were ingested as two, and the text `\N` became null.

**Cause.** The row was printed as an empty line, which `ingest` skips, and that text was not quoted.

**Fix.** `raw-csv` starts a row of only nulls with `\N`, and both CSV formats quote that text. The reader still skips lines of only empty cells from other programs, as its manual says: spreadsheets save blank rows in the same way, and refusing those would stop many good files.

**Cost.** Another program that reads `raw-csv` must take a bare `\N` for null.

**Test.** `test_files_transfer.py#test_nulls_survive_raw_csv`.
