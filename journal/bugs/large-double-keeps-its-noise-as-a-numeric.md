# A large double kept its noise as a numeric, and try made sound values NULL

**Found by** an independent tester (a model).

**How it showed.** `floor((amt * 100)::numeric)` lost a cent for 150000.05, and `try((x / 3)::numeric)` was NULL. Both came from our own fix for bare numerics, and were never released.

**Cause.** Doubles of over ten million kept all their digits, for the sake of times in seconds. The guard against lost decimals raised an error that `try` catches.

**Fix.** A double whose 13th to 15th digits round to zeros is cut there at any size. Inside `try`, the cast keeps 18 decimals and has no guard.

**Cost.** About one time in a thousand moves by up to five microseconds.

**Test.** Two cases in `test_postgres.py`. They were not run before the fix, but the tester's script failed on the same forms.
