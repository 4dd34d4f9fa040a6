# SQL starved on a busy node

**Found by** the developers (models), in torture runs on a loaded machine, and again by an independent tester.

**How it showed.** No query was answered for minutes.

**Cause.** A SQL process ran at niceness 10 from its start, which is a tenth of a fair share. Starting takes two JVMs and
DuckDB. By the code, one that is not ready in two minutes is thrown away, so under enough load none ever is.

**Fix.** A process starts at the node's priority. The worker lowers all its threads once a statement has used 5 s of CPU.
Only root could raise them again, so such a process is not reused.

**Cost.** Short statements now compete with commits on equal terms, and the statement after a long one gets the spare
process, which has no cached footers. Neither was measured.

**Test.** `LockdownTest#onlyALongStatementRunsAtALowPriority`.
