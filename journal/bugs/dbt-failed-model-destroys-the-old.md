# A dbt model that failed destroyed its old column, view or table

**Found by** an independent tester (a model), with stock dbt on 0.4.0.

**How it showed.** With `sync_all_columns`, a renamed column's values were gone after the merge failed. A view that was to become a table, or the reverse, was gone after the new one failed.

**Cause.** Both drops came before the statement that could fail. The only guard was a trial query with no rows, which checks neither values nor contracts.

**Fix.** Columns are dropped after the new rows have landed. A relation of another kind is built under a temporary name, and only then is the old one dropped and the new one renamed. If dbt dies between those two steps, the new relation is whole under its temporary name.

**Cost.** A change of kind takes a rename in place of the trial query. It was not timed.

**Test.** `test_dbt.py#test_a_failed_change_of_columns_or_of_kind_leaves_the_old_rows`.

The tester's script still fails, and asks too much: it adds a source row between its two reads, and expects the surviving view not to show it.
