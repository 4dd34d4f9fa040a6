# A rename between two pages lost files

**Found by** an independent tester (a model), on engines: a plan returned 1,000 of 1,200 files. A review of the code (by a model) traced the same in `T/files`, which the Java client and `read --where` use.

**Cause.** Each page bound the filter's names to the schema of its own moment.

**Fix.** A plan task and a listing's token carry the id of the first page's schema, which the shard already knew how to honour. A first page whose schema changes while it is read is read
again by the schema that the reply shows. The client needed no change.

**Cost.** The first page of a filtered listing reads the head once more, unless it gives `filter-schema-id`. Plan tasks and file listings' tokens from before the upgrade get 400.

**Tests.** `PlannedNamesTest#laterPagesKeepTheFirstPagesColumns` and `CommitRoutesTest#aListingsFilterKeepsItsColumnWhenTheNamePassesToAnother`.
