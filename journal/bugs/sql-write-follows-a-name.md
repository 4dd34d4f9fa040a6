# A write moved on to the next table of its name

**Found by** an independent tester (a model), on SQL. A review of the code found the same in `ALTER TABLE` and in views.

**How it showed.** A slow `DELETE` was running while its table was swapped for a rebuilt one by two renames. It finished, and
had emptied the new table.

**Cause.** Another UUID under the name counted as an ordinary conflict. A conflict forgets the pins and starts over, and that
looked the name up again. `ALTER TABLE` and `CREATE OR REPLACE VIEW` loaded by name for each proposal.

**Fix.** The first table or view that a statement finds for its target is its `Binding`. The UUID is a field of the
checkpoint of its own, which a start-over keeps, so a worker that dies between two rounds does not lose it. Any later lookup
that gives another UUID, or none, is a 404. Turning the mismatch into a 404 only where it was noticed would have missed a
swap during the pause between rounds.

`DROP` and `RENAME` were [bound later](sql-drop-follows-a-name.md). A `CREATE OR REPLACE` that found nothing is bound to nothing, and replaces what it finds on its
next round.

**Cost.** The checkpoint has a new field. A query that was begun before the upgrade is bound at its next lookup.

**Test.** `SqlRerunsIT#aWriteNeverMovesOnToTheNextTableOfItsName` and `#aViewsReplacementNeverMovesOnToTheNextViewOfItsName`.
