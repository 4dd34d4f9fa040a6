# `read` printed a map's key that nothing took back

**Found by** an independent tester (a model), on the clients. `read` printed a key that is a struct as `{a=1}`, which neither `append` nor events accept.

**Cause.** Keys were printed with Java's `toString`, and `append` did not read a key's text as JSON, as events do.

**Fix.** A key that is a struct, a list or a map is JSON in both directions.

**Cost.** None.

**Test.** `RowJsonTest`.
