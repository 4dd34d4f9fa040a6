# A parameter was taken for a column's position

An independent tester (a model) found that `ORDER BY ?` with the value 2 sorted by the second column. `GROUP BY` and `DISTINCT ON` read it as a position too.

A whole number was written into the statement as `(2)`. DuckDB's parser drops parentheses, and a bare integer in those clauses is a position.
The number is now written with a cast to `INTEGER` or `BIGINT`, in every place, so no list of such clauses has to be kept.

The test is `ToolStatementsIT#aParameterIsNeverAColumnsPosition`.
