# Bytes from node-postgres were read as text

**Found by** reading that driver's code, and shown with its release 8.23.1.

**How it showed.** A `Buffer` with the six bytes `a\x41b` was stored as three. One with a byte over 127, or with another backslash, was refused.

**Cause.** The driver sends a `Buffer` in binary with no type. PostgreSQL infers the type from the statement. The port took it for text, whose escapes DuckDB decodes in a cast to `BLOB`.

**Fix.** Such a value is a `BLOB`, unless it is ASCII with no backslash, which reads the same either way. It stays text if the client has asked for the parameters' types, as asyncpg does, and was told so. A parameter of bytes that is assigned to a column of text is decoded as UTF-8.

**Our first form stored escapes,** as a tester (a model) showed against PostgreSQL: through `INSERT ... SELECT`, `MERGE`, `coalesce`, `nullif`, `||` and `concat`. Now, in a statement that has a parameter of bytes, any bytes that reach a column of text are decoded, and so is a parameter that the plan joins to a text.
Decoding in every statement would change the copying of a `BLOB` column into text. Trying text first and bytes after a failure cannot serve a statement that has one of each. A macro with an overload for `BLOB` took integers too.

**Cost.** A `Buffer` that is compared with text, or given to a function of text, needs a cast. The worker cannot tell it from declared bytes, so those are decoded too if they are UTF-8 and joined to a text. Such a statement is planned once more.

**Test.** `PostgresPortIT#binaryValuesWithNoTypeKeepTheirBytes` and `#binaryValuesWithNoTypeAreTextWhereverTextIsStored` send the same messages. The driver itself was run by hand.

**A lead that was no fault.** In psycopg, `t NOT IN (%s)` with a list of strings excludes nothing. PostgreSQL 15 gave the same answers, for both kinds of cursor. The list arrives as the untyped text `{a,b}`, which no server can tell from a string.
