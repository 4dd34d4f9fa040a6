# SQLAlchemy's Float and Numeric columns rounded in silence

**Found by** an independent tester (a model).

**How it showed.** They kept seven digits, and three decimals.

**Cause.** SQLAlchemy writes `FLOAT` and `NUMERIC`, which are narrower in DuckDB than in PostgreSQL.

**Fix.** On the PostgreSQL port, `FLOAT` has eight bytes, and a column of bare `NUMERIC` is refused. A cast of a column or an expression to bare
`numeric` stayed DuckDB's `DECIMAL(18,3)` until [later](bare-numeric-depended-on-its-surroundings.md).

**Cost.** A definition with a bare `NUMERIC` or `DECIMAL` must be changed.

**Test.** `test_postgres.py#test_sqlalchemys_numbers_are_not_rounded_in_silence`.
