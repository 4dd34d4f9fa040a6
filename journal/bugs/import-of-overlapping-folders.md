# Importing a folder after one inside it doubled rows

**Found by** an independent tester (a model), before the command was released.

**How it showed.** `import t views/day=1` and then `import t views` both succeeded, and the table had that day twice. Two metadata files of one Iceberg table had the same effect. The manual says that files which were already added are refused.

**Cause.** An import read only the log of its own source path, although the files had the same ids in both logs.

**Fix.** It now reads all the logs of that table. It refuses files that another import has committed, or whose commit is in doubt. Each source keeps a log of its own, so that separate folders can be imported at once.
Two overlapping imports that run at the same time still do not see each other.

**Test.** `CommandOutcomesIT#anImportWhoseReplyWasLostIsNotMadeTwice`.

## Imports that run at once, or on other machines

An import now logs its attempt, and only then reads the other logs again, so of two on one machine at least one gives way. Both may, and then nothing is added.
Its snapshot's summary also has the ids of up to 16 of its files, which any machine checks before it uploads and before it commits. A summary has no room for all of them.

So another machine still adds rows twice if that snapshot has expired, if it sees the files under other paths, if it imports a small part of a large source, or if both commit in the same instant.
A complete cure needs a record of every imported file in the catalog, which would grow without end.

`CommandOutcomesIT#anImportGivesWayToAnOverlappingOneThatOvertookIt` and a new line in the test above failed before. Each import now lists the table's snapshots twice.

**What a tester then found.** A job in a fresh container that emptied its table and loaded it again was refused, so the check now stops at the last deletion. An outage during the second listing also made the import forget its uploads, so that listing now comes before the attempt is logged.

## Two machines in the same instant

Both could list the snapshots and then both commit, and 16 ids missed most parts of a larger folder.

An import's commit now has the condition `unimported-since`, which the catalog checks against the table's last import. The loser reads the imports that overtook it, and gives way or commits again.
We did not use `unedited-since`, since upserts would then starve an import, and an import would make them start over. The summary now names up to 8,000 files, in eight characters each.

**Cost.** A summary can take 64 KB, which engines load with the table while that snapshot is kept. Imports that commit together resend their commits. Neither was timed.

**Tests.** `CommandOutcomesIT#anImportGivesWayToAnOverlappingOneThatOvertookIt` now strikes after the last listing. Its case with another machine failed before, and so did `#anotherMachineRefusesAnyPartOfAnImportedFolder`.
[A later fix](import-forgotten-by-the-table.md) keeps the record beyond the snapshots.

**What a tester then found.** An import whose commit had never arrived got 409 when it was resumed after another import. It took that for a forgotten key, and so uploaded everything again, or could not finish if a snapshot had expired.
A 409 shows that the attempt never landed, so the import now keeps its uploads and makes a new attempt. `CommandOutcomesIT#anImportWhoseCommitNeverArrivedFinishesAfterAnother` checks that.
