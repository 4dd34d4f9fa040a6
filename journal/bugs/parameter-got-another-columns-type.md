# A parameter was told another column's type

**Found by** three independent testers (models), with asyncpg.

**How it showed.** In `FROM users u, orders o WHERE o.created >= $1`, the port said `date`, which was the type of `users.created`. The driver cut noon to its day, and a `DELETE` removed the morning's order too.

**Cause.** `ParameterColumns` guessed from the statement's words. It ignored qualifiers, tables after a comma, aliases with no `AS`, and much else.

**Fix.** That class is gone, and [the types come from the bound statement](../design/types-of-parameters.md).

**Cost.** A statement with an untyped parameter is bound once more when a driver asks for its types, in place of one description for each of its tables.

**Test.** `test_postgres.py#test_a_parameter_has_the_type_of_what_it_meets_in_the_bound_statement`.
