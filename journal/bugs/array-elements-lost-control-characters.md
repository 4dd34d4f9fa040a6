# An array's text lost control characters at the ends of its elements

**Found by** an independent tester (a model).

**How it showed.** In a `text[]` parameter, an element with no quotes lost any control character at its start or end.

**Cause.** Java's `trim` drops every character up to the space, and PostgreSQL drops only white space.

**Fix.** `TextForms` drops the same six characters as PostgreSQL. It costs nothing.

**Test.** `test_a_parameter_keeps_its_text` in `test_postgres.py`. It was written after the fix, and not run without it.
