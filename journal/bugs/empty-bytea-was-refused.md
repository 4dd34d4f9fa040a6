# Empty bytes in PostgreSQL's hex format were refused

**Found by** an independent tester (a model), with psycopg2.

**How it showed.** `'\x'::bytea` failed on the PostgreSQL port, as it did in 0.4.0.

**Cause.** The port decoded only the hex texts that DuckDB would misread, and DuckDB refuses this one.

**Fix.** It decodes this one too, at no cost.

**Test.** `test_other_spellings_of_constants_keep_their_values_too` in `test_postgres.py`.
