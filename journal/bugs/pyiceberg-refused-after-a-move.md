# After a move to a new disk, PyIceberg could not write to some tables

An independent tester (a model), on the fixes, found it. A stopped cluster's directory was copied with `cp -a` and started at the new path, which loses nothing.
From then on, each PyIceberg append or overwrite of a table with an emoji in a column's name got 400: the file "has the column ... which the table has not had since the catalog was rebuilt".
The same writes land after `mv`.

A start on a copy now moves the ids on as a rebuild does, so each table has a gap, and `NewFileIds.requireKnown` compares the names in every new file with the table's.
`Names.escaped` knows only how Iceberg's Java library escapes a name. PyIceberg escapes an emoji as one character, where Java escapes two. Names with spaces, accents or `²` were not affected.

**Fix.** `EscapedNames` joins Java's two escapes into PyIceberg's one before names are compared, for commits, reads and posted files alike. The other direction is ambiguous, since a digit may follow the escape.

**Test.** `FormerTypesTest#aNameAsPyIcebergEscapesItStillLandsAfterARebuild`, which failed before. The tester's script with PyIceberg itself was not run again.
