# An offset moved past rows that its statement had not taken

**Found by** an independent tester (a model).

**How it showed.** A dbt model read its events through a `WITH` query and joined users. The bare column in `new_rows()` bound to the users, so runs succeeded with one event of three. In another case the source had a column of that name of its own, and 7 events became 22 rows.

**Cause.** The server asked only that the statement read the source.

**Fix.** `NewRowsProof` allows one form, over the source's own numbers, and a source whose column hides them is refused. A transaction also cannot consume two snapshots of one source. See `design/new-rows.md`.

**Wrong guesses.** Our first proof did not follow a `WITH` query into `VALUES` or a table function, and took a source that it had lost sight of for one under `LIMIT 0`. A tester loaded the same rows on every run. Such a source is now refused, and those places are followed.

**Cost.** A statement with `consumed()` is parsed once more. Some harmless forms are refused, with the form to use.

**Test.** `NewRowsIT#anOffsetMovesOnlyIfItsOwnSourceIsFilteredByItAndByNoOtherBound`.
