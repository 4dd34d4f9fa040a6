# A list of strings after `IN` was taken for one string

**Found by** an independent tester (a model).

**How it showed.** With psycopg, `DELETE ... WHERE name NOT IN %s` and a list of strings deleted every row.

**Cause.** psycopg sends that list with no type, as `{a,b}`. The port took such a parameter for a list only inside `ANY` or `ALL`.

**Fix.** It does so directly after `IN` too, except in `position(a IN b)`. A tuple's text is no array, so it is refused.

**Cost.** None that we know of.

**Test.** `test_a_list_of_text_is_a_list_after_in` in `test_postgres.py`.
