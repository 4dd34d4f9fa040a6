# A plan that could not be read turned the guards off

**Found by** an independent tester (a model). Earlier entries had named the gap, and taken it for a matter of rare constants.

**How it showed.** Beside `context.*` over a struct of 600 fields, `properties.revenue = 0` was true of 0.4, and a `DELETE` removed that row. An integer of 43 digits did the same.

**Cause.** A guard got no plan both for a query with a mistake and for one whose plan was over 16 MiB or had no form in JSON. It let both pass.
Each field that a query takes from a struct has the struct's whole type twice in the plan, so the plan grows with the square of the fields.

**Fix.**

- `Scans.planAsBound` gives nothing only for a mistake. A plan that cannot be read fails the statement, for every guard at once.
- The child sends a long list of fields once (`PlanText`), and the worker's tree shares one node for it. So wide structs have plans, and the guards see the same tree as before.
- The optimizer folds casts into constants of `BIGNUM`, `BIT` and `GEOMETRY`, some of which have no form in JSON. The guards then read the plan as it is bound.
    Binding also computes a call's constant arguments, so a `BIGNUM` constant there is put in a subquery.
  That plan is refused if it has arithmetic on zoned times or floats, whose faults show only in folded constants.

**What the refusal showed.** An `UPDATE` of 3,000 columns and a `MERGE` of 1,000 had run unguarded too, and were now refused. The guards of our own casts, one for each column, had filled their plans.
An unchanged value is no longer cast, and neither is a wide `MERGE`'s value that is a column of its source with the right type.
A plan with a NaN constant had never been read either, since DuckDB spells it `NAN`.

**Options that we left.** Refusing every statement without an optimized plan would have refused `HAVING count(*)::BIGNUM > 1::BIGNUM`, which a test requires.
Dropping the types under `struct_extract` would make the tree smaller still, but each guard would have to be checked for reading them.

**Cost.** A statement that compares or computes, and whose plan is over 16 MiB even so, is now refused. So is one with a bare integer of over 39 digits.
DuckDB still builds the whole text, so a spread struct of some thousand fields needs much of `sql.memory-bytes`. A plan within 16 MiB is sent as before.

**Tests.** `SqlGuardsIT#guardsHoldBesideAWideStruct`, `#aWideTablesEditsHavePlansThatCanBeChecked` and `#aStatementIsRefusedIfItsGuardsCannotReadItsPlan`.
