# Exit codes that were untrue of what a command did

**Found by** an independent tester (a model), on the clients. That `check` could not be told from one that found problems was known already.

| how it showed | cause | fix |
|---|---|---|
| `sql`, `ingest`, `table create` and `table alter` exited with 4, "changed nothing", after their change, so a retry inserted twice | the code came from the last request alone | a failure after a change is an `UnfinishedException`, which says what was done and turns 3 and 4 into the new code 6. `--wait` and a lost receipt do the same |
| `read > file` on a full disk exited with 0 | the writer wrapped `System.out`, which swallows errors | `Main` writes to the descriptor itself, and checks it at the end |
| `tag create` moved a tag that another had just made | it looked, and then set | the route takes `keep-existing`, which the server checks in the change itself |
| a `check` that was refused midway exited with 1 | a refusal and a problem shared that code | it exits with 4 |

We first thought of counting every successful write in the HTTP layer, which no command could forget. But a query is submitted by a write, so a `SELECT`
would have counted as a change, and an `UPDATE` that lost a conflict would no longer have exited with 3. Each command says what it has done instead.

**Cost.** A new exit code, and an optional field of `PUT T/tags/{tag}`.

**Test.** `CommandOutcomesIT`. `--wait` and `check` have no test of their own.
