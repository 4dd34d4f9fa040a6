# A stream passed over the rows that a replacement hid

**Found by** a developer (a model), by reading Spark's source after [a change of type began to hide history](change-of-type-hid-earlier-history.md).

**How it showed.** A Spark stream that skips overwrites was told to start before a replacement that had dropped or retyped a column. By that reading it began at the replacement, with no error.

**Cause.** The replacement's parent was shown as expired, and Spark begins at the oldest ancestor if it finds none from before its time.

**Fix.** Engines would misread the earlier files, so there is no right answer to give. While an earlier snapshot is retained, the replacement now follows a stand-in, an append of one file that does not exist.
The file's name says what to do. The stand-in has the replacement's time, so a stream from that time on never meets it.

**Cost.** A stream with no start fails on such a table too. So does a changelog, as an independent tester (a model) showed, where 0.4.0 began it at the replacement. We kept that, since it had left commits out, and `all_files` lists the missing file. Once the earlier snapshots have expired, a stream begins at the oldest one left, as in any Iceberg table.

**Tests.** `SparkIT#aStreamDoesNotPassOverTheRowsThatAReplacementHides` runs real Spark, and was not run before the fix. The former expected failure in `SqlConflictsIT` loaded only the referenced snapshots,
so it could never have passed. It and its neighbour now load the table as an engine does.
