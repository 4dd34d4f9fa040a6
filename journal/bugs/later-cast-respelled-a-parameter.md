# A later cast changed a parameter's text

**Found by** the developer of an earlier fix, by reading it.

**How it showed.** On the PostgreSQL port, `VALUES ($1, $1::numeric)` stored `007` in a text column as `7`.

**Cause.** The parameter became a number in all its places, because DuckDB would round the text `2.4` to compare it with an integer.

**Fix.** It stays text if its bare places only store it, return it or join it to a text. So does a whole number with a leading zero, which cannot be rounded.

**Cost.** A fraction that is both stored and compared with no cast is still a number in both places.

**Test.** `test_a_later_cast_leaves_a_parameters_text_as_it_was_sent` in `test_postgres.py`.
