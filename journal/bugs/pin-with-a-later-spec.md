# A resumed pin paired its schema with a later partition spec

**Found by** a review of the code (by a model).

**How it showed.** A write whose worker died could not be rerun if the table had meanwhile been partitioned by a new column.

**Cause.** A pin's layout had the pin's schema and the table's present spec, whose source column that schema lacked.

**Fix.** The layout has the present spec if it fits the pin's schema, and otherwise the newest that does. A commit may add
files of any of the table's specs.

**Cost.** None.

**Test.** `SqlRerunsIT#aRerunLandsAfterTheTableWasPartitionedByANewColumn`.
