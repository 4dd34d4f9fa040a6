# A parameter's first cast narrowed its other places

**Found by** an independent tester (a model), in a repair of this round.

**How it showed.** With the text `2024-01-31 18:00`, `INSERT INTO t VALUES ($1, $1::date)` stored midnight in the timestamp, and a `DELETE` of that shape removed earlier rows.

**Cause.** We gave the parameter one type, that of its first cast, even where a bare place came before that cast.

**Fix.** It has a cast's type only if its first place has that cast and no other cast differs. Otherwise it stays text, each cast reads that text, and
a first cast is copied to the bare places behind it. Leaving all bare places as text was the earlier mistake: `$1::float8 IS NULL OR n >= $1` then rounds 9.4.
We made it again for the other order, as another tester showed, so a cast to a double or a numeric types every place.

Two errors went with it. An empty or null list of no stated type was a list of text, so `n = ANY(%s)` failed. And `$1::int` was described as text, since we knew only `integer` and `int4`.

**Cost.** A parameter whose first place is bare is described as text, so a driver that obeys descriptions, such as asyncpg, wants a string for it. We did not run asyncpg.

**Not changed.** The same testers showed that `0.1::FLOAT` on this port no longer equals a four-byte column. PostgreSQL's `real` behaves so too,
and a narrow cast would lose digits of the doubles that its tools send, so the cast stays wide.

**Tests.** `test_a_cast_narrows_neither_an_earlier_place_nor_another_cast` and the two after it in `test_postgres.py`. All failed before.
