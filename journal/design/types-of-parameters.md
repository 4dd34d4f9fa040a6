# The types of parameters

asyncpg and pgx ask for a statement's parameter types, and then cut each value to its type. A wrong type [gave wrong rows](../bugs/parameter-got-another-columns-type.md). Text is always safe, since it stands for any type,
but such a driver then refuses a number. So a type must be right, or else be text.

| option | why not |
|---|---|
| Mend the guess from the statement's words | Testers had five forms, and each scope of SQL would add one. |
| Guess only over one plain table | Joins and subqueries, which worked, would need casts. |
| Prepare the statement in DuckDB, and ask it | We did not try it. Our guards rewrite a statement whose parameters are constants, and DuckDB never sees our `UPDATE` or `MERGE`. |
| Plan each write as a worker would, and stop before it runs | That pins and reserves the target, and cannot be a direct read. |

**What we chose.** A parameter of text is a quoted constant, so the cast that DuckDB puts around such a constant is the type that the parameter would get anyway.

1. `ParameterUses` cuts a write into the values that are stored as they are, which take their columns' types, and one query with all its other expressions, each in its own scope.
2. That query goes to a worker with a mark in each place. The worker binds it as any other, and reads the casts of the marks from its plan (`ParameterMarks`).
3. Only a mark that is compared as it is, or that counts rows, gets a type. DuckDB would also make an integer of the factor in `quantity * $1`, and the driver would cut 0.5 to 0.
4. A parameter has the type of its first place. If another place disagrees, it is text.

**What failed.** `day < $1 + INTERVAL '7 days'` binds neither with a string nor with NULL. If the first plan fails, each compared value that is computed from a mark becomes NULL as a whole, and so does a mark that is a function's argument, such as the unit of `date_trunc`.
We do not put NULL anywhere else, since a subquery's column that is a bare NULL is an integer, and would pass that type on. A last try makes a text of any other arithmetic with a mark, as in `max(day) - $1`.

A tester (a model) found two more gaps. An expression that `GROUP BY` repeats does not bind with a mark for each place, so we then try one for each parameter.
And `extract(hour ...)` is an integer here but not in PostgreSQL, so a driver cut 10.5 to 10. In a plan with such a function, a parameter beside an integer is told `numeric`, unless it is only tested for equality with a plain value.

A worker of the former release refuses the question, so during a rolling upgrade a compared parameter can be told `text`. No level guards it, since that would make it so until the upgrade is finalized.
