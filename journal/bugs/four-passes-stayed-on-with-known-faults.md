# Four passes of the optimizer stayed on with known faults

**Found by** the developers (models) in DuckDB, and shown through the product by an independent tester (a model).

**How it showed.** A `DELETE` by an infinite date under `OR` removed another row. A filter passed a collated `EXCEPT`. A join on structs showed one
side's zero for both. Of two filters that differed in a zero's sign, one was dropped.

**Cause.** We could not turn these passes off for all statements, and had not thought of doing so for one.

**Fix.** `FaultyPlans` and `FaultyTypes` find the form in the syntax tree or the plan, and the statement then does without the pass.
A comparison with an infinite date is respelled instead, so that its statement still prunes. At first that missed a cast that is named by its alias.

**Cost.** Such a statement can be several times slower; see [the passes' worth](../design/duckdb-2.md#what-each-pass-is-worth).

**Test.** `MendedExpressionsIT#isAnsweredRightly`.
