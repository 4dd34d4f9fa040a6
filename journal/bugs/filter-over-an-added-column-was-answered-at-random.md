# A filter over an added column was answered at random

**Found by** a developer, in DuckDB's newer commits (`462c79e2b6f`). Through a node, 29 of 30 counts were wrong.

**How it showed.** After `ADD COLUMN home`, `WHERE id >= 43000 AND starts_with(country, lower(coalesce(home, 'C3')))` gave 1,140, 5,700 or 49,020 for 12,540.
`DELETE`, `UPDATE` and `MERGE` use the same filters. Related filters crashed the process.

**Cause.** It takes three steps.

1. If a call has one operand that varies, and that is a dictionary's column, DuckDB computes the call once for each entry of the dictionary. It assumes that the other operands are constant vectors.
2. A `coalesce` of constants gives a flat vector, as long as the present batch. So does a `try` that caught an error. If the batch is shorter than the dictionary, the rest is read from stale memory, and kept for the whole row group.
3. DuckDB folds constants once, before it pushes filters down. Pushing a filter through a projection then puts that projection's constants into it, and nothing folds again.

So the constant must reach the filter from a projection: ours, for a column that a file lacks, or the query's own, as in `SELECT *, 10 AS lim`, in a view or in one branch of a `UNION`.
A parameter is written into the text, so it is such a constant only inside a subquery. A partition's value is indexed by the file, and a missing field of a stored struct stands in a `CASE` on that struct, so neither is ever a constant.
A streamed table gets no filter. Compaction, import and export run no filter through DuckDB, apart from a tenant's own statements.

## Options

The figures are medians of five or seven runs of plain DuckDB with our passes, on two threads of a busy machine, over 20 million rows in one file that lacks `home`.

| filter | as it was | the missing column is never a constant | no filter pushdown |
|---|---|---|---|
| `home = 'x'` | 2 ms | 2 ms | |
| `home = 'x' OR id < 1000` | 4 ms | 114 ms | |
| `coalesce(home, country) = 'c3'` | 31 ms | 131 ms | |
| the faulty one, over all rows | 226 ms, wrong | 615 to 692 ms | 636 ms |
| the faulty one, over 1,000 ids | 8 ms, wrong | 6 ms | 140 ms |

- **A newer DuckDB.** Maven Central had no 2.0.2.0.
- **Never let a missing column be a constant.** This makes ordinary filters up to 28 times slower, since row groups are no longer skipped, and it misses the query's own constants.
- **Never push filters down.** This cures all, but [took four times the CPU](../design/duckdb-2.md#what-each-pass-is-worth) on TPC-H.
- **Respell every `coalesce`,** as a `CASE` or inside a call that bars the shortcut. We did not build it: the first repeats its operands, and either would change most queries and miss those in DuckDB's own macros.
- **Pay only where the plan shows the danger.** We chose this. `UnfoldedConstants` reads the plan that pruning has already made, so nothing is planned twice.

If that plan has the faulty call, the statement runs without filter pushdown. If a filter would become faulty once a column turned out to be missing, missing columns are hidden in a `CASE` on the file's index.
That needs a call with `coalesce` or `try` in one operand and a column in another, so the first three filters above cost what they did. Files are pruned as before in both cases.

A statement whose plan has no form in JSON loses filter pushdown if it writes either word. One that [shows a zero's sign](eleven-forms-stayed-wrong.md) runs with no folding at all, so it is planned again, and refused if it has the faulty call.

**Wrong guesses.** We expected the fault inside lambdas, through a hash join's dictionary, and through a caught `try`. None showed in 20 runs of each form. `try` is guarded all the same, and so is a join of tables; a statement that reads no table is not.
We also expected it from `coalesce(NULL, 'a')` with folding off, but the binder already drops that. It keeps `coalesce(pi(), pi())`.

**Test.** `ConstantColumnsIT`. `FaultyOperatorsIT#plainDuckDbIsStillWrong` fails once DuckDB is cured.
