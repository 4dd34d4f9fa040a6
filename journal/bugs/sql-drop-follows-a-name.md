# SQL's `DROP` and `RENAME` reached the next table of the name

**Found by** the developers (models), when they [bound other writes](sql-write-follows-a-name.md) to their table. The 404 of
`ALTER TABLE IF EXISTS` was a lead from reading the code.

**How it showed.** A `DROP TABLE t` saved its request and its worker died. The table was renamed away, and a new `t` was made. The rerun
dropped the new one. Renames and views did the same. An `ALTER TABLE IF EXISTS` that a drop overtook got 404.

**Cause.** The routes that drop and rename took only a name. `IF EXISTS` was looked at once, before the change was made.

**Fix.** Both routes take `table-uuid`, and the statement binds itself as other writes do. The home shard compares the UUID as it
reserves the name. A check in the gateway would have been shorter, but its refusal would not be kept under the request's key: a stalled copy
could then land once the table had its name back. `IF EXISTS` now covers every lookup and the request itself.

A statement is bound by its first lookup that reaches a checkpoint, so one that is still queued means whatever has the name when it runs.
A namespace has no UUID, so `DROP SCHEMA` still goes by name. It drops only an empty one.

**Cost.** One more read for each `DROP` and `RENAME`, and a new field in the command that reserves a name.

**Test.** In `SqlRerunsIT`: `aDefinitionsRerunLeavesTheNextHolderOfItsNameAlone`, `aDropThatWasRefusedDoesNotLandOnceItsTableHasTheNameAgain`
and `anAlterIfExistsThatADropOvertakesDoesNothing`. All eleven cases failed before the fix.
