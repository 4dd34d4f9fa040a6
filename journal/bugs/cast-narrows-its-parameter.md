# A cast narrowed its parameter

**Found by** an independent tester (a model).

**How it showed.** `CAST(? AS TIMESTAMP WITH TIME ZONE)` dropped the offset, and `FLOAT(53)` rounded to four bytes. With `$1::timestamp` and
`$1::date` in one `DELETE`, it removed other rows.

**Cause.** The PostgreSQL port gave a parameter the type named by the first word of its last cast, and converted it before the statement's own casts.

**Fix.** `Placeholders` reads the whole type. A parameter whose places disagree stays text, and each cast converts it.

**Cost.** A client must send such a parameter as text, or declare its type.

**Test.** `test_postgres.py#test_a_cast_does_not_narrow_its_parameter`.
