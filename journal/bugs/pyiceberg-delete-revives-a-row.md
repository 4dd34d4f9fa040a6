# PyIceberg's delete brought back a row that an equality delete had removed

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** A file had the ids 1, 2 and 3, and an equality delete removed 1. After PyIceberg's `delete("id = 3")`, the table had 1 and 2.
Its `overwrite` with a filter and its `upsert` call the same code. It made no difference whether the server planned the scan.

**Cause.** PyIceberg 0.11 cannot apply equality deletes, and fails when a scan meets one. But it plans the delete with the user's filter, which rules out the delete file by its bounds.
It then copies the whole data file, less the rows that match. The copy is newer than the equality delete, which no longer reaches it.

**Fix.** The server cannot correct the copy, so it refuses it with 400, and says to use SQL or to wait for compaction. That happens if the commit's `X-Client-Version` or `User-Agent` names PyIceberg, one of its snapshots
both removes and adds files, and an equality delete applies to a removed file and may match it by its bounds. PyIceberg drops whole files and appends in separate snapshots, so those still land.

We did not hide the bounds of equality deletes instead. That would fail PyIceberg's scans that are right today, and make Java's readers open every delete file.

**Cost.** Such a commit lists the table's delete files, and then the data files of the partitions that have equality deletes. We did not measure that.
A rewrite is also refused if the bounds overlap but no key matches, and a later PyIceberg that applies equality deletes will be refused until the rule names a version.

**Behind a proxy.** One that dropped both headers turned the check off. A commit that names no Iceberg library now counts as an old PyIceberg's if its manifest list has PyIceberg's form of name, `snap-ID-0-UUID.avro`. That brings all the guards for old releases.
Checking every unnamed client instead would have refused the rightful rewrites of engines that apply equality deletes. The test below has a case for it.

**Older releases.** At first we read only `X-Client-Version`, and a second tester suspected that this missed them. Their source shows that it did: 0.7 to 0.9 send `0.14.1` there, and 0.10 sends no such header.
All of them name themselves in `User-Agent`. We did not run them. `test_nor_does_a_release_that_names_itself_only_as_the_user_agent` gives 0.11 the headers of 0.9, and failed before we read the second header.

**Tests.** `test_pyiceberg_deletes.py`, with the real PyIceberg. Its four cases of a refusal failed without the fix, and two more guard the commits that must land.
