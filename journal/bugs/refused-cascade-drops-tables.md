# A refused DROP SCHEMA dropped tables

**Found by** an independent tester (a model), while trying grants.

**How it showed.** With only the grant `write:app.t`, `DROP SCHEMA app CASCADE` failed with 403, but `app.t` was gone.

**Cause.** The statement drops each table that its sender can list, and the schema last. Only that last request needs a grant on the schema.

**Fix.** It first asks to drop the schema while that is still full. A sender who lacks the grant is refused there.
Any other sender is told that the schema is not empty, and the statement goes on.

**Test.** `ToolStatementsIT#aCascadeThatLacksTheSchemasGrantDropsNothing`.
