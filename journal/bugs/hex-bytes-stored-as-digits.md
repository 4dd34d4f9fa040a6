# Bytes in hex were stored as their digits

**Found by** an independent tester (a model).

**How it showed.** With a driver that binds on the client, `b'hello'` was stored as `b'h656c6c6f'`, and `%s::numeric` kept three decimals.

**Cause.** DuckDB reads `\x` as the escape of one byte, and `numeric` as `DECIMAL(18,3)`.

**Fix.** `PostgresConstants` decodes a constant or parameter that is cast to `bytea`, and sizes its cast to `numeric`. A first draft did so only for
constants, and missed parameters. With no cast, the text is other bytes in each dialect, so a `BLOB` column refuses it, and the port refuses it outside an
`INSERT`'s values. Typing it as `VARCHAR` did not help, since DuckDB casts that to `BLOB` in a comparison.
An array of numerics that
share no type is refused.

**Cost.** On every port, text such as `'\x00AB'` needs `::BLOB` to go into a `BLOB` column.

**Test.** `test_postgres.py#test_constants_of_drivers_keep_their_values_or_are_refused`.
