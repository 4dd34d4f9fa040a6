# Two columns whose escaped names are equal make posts fail with 500 (open)

**Found by** an independent tester (a model), on the clients and connectors, at `e174514a`. It is listed among that tester's small things, and nobody has repeated it.

**How it showed.** With the columns `a-b` and `a_x2Db` in one table, posted events, and posted files that must be rewritten, got 500 where a 400 or a success is due.

**Cause,** as the tester gives it: Iceberg's writers escape names for Avro, and both become `a_x2Db`.

**Fix.** None was tried, and there is no test. Renaming either column should avoid it.
