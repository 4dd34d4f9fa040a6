# A statement that used a told parameter twice could never run

**Found by** an independent tester (a model).

**How it showed.** With asyncpg, `CASE WHEN price > $1 THEN price - $1 END` failed as a stale plan, and `day >= $1 AND day < $1 + INTERVAL '7 days'` with a binder's error.

**Cause.** The result was described with the parameter as text, and then run with the type that the driver had been told.

**Fix.** It is described with the told types. A parameter with several places also has that type when it is sent as text, unless the type would cut it. So has a NULL, and `bytea` in the hex format, which used to be refused.

**Cost.** None.

**Test.** `test_postgres.py#test_a_parameter_keeps_its_told_type_in_its_other_places`.
