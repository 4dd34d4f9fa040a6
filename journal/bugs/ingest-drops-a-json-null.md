# `ingest` turned JSON's null into SQL's

**Found by** an independent tester (a model), on the clients, in the code. The text `null` in a Parquet file's column of JSON arrived as no value.

**Cause.** `ingest` sends Parquet's rows as JSON events, in which `null` means that there is no value. An event has no other spelling for it.

**Fix.** Such a row is refused, with the advice to post the file whole, as is JSON inside another column. A null inside an object or array is kept, as before.

**Cost.** A file with such a value no longer loads through `ingest`.

**Test.** `IngestCommandIT#parquetFillsAColumnOfAnotherTypeExactlyOrIsRefused`.
