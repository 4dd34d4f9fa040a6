# After a rebuild, e-mail addresses showed as countries

An independent tester (a model), on the operator's tools, found it. A post added the column `email` as field 2, and the catalog was then rebuilt from a copy that lacked that commit. The next post added `country`, as field 2 again.
The lost commit was made again, as the runbook says, and its file's field 2 was read as `country`.

A rebuild skips snapshot ids and definition versions, but not column ids, which engines choose themselves from `last-column-id`. Readers trust an id unless its name belongs to another field, and `email` belonged to none.

In a table that has been through a rebuild, a commit now refuses a file that stores a name which its field id has never had. That includes an id that has not been issued yet, since the next new column would take it.
Such tables read the footer of every new file from then on, receipt or not; we did not measure that.

`FormerTypesTest#aColumnThatARebuildForgotDoesNotComeBackAsAnother` shows it.
