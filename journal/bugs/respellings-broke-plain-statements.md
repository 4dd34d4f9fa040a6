# Our fixes for DuckDB's faults broke three plain statements

**Found by** an independent tester (a model), before any release had them.

**How it showed.** `UPDATE t SET deleted_at = NULL` failed. `GROUPING SETS` that repeated a cast to `TIMESTAMPTZ` gave NULL for its subtotals' key.
`pg_attribute` listed a view's `sum` as `json`.

**Cause.** The macro for zones could not take the type of a bare NULL. The syntax tree holds a repeated group once, so only its first copy was
respelled. `pg_attribute` knew only the types that tables have.

**Fix.** The macro takes such a NULL for text. Each copy of a group is respelled, and the statement is refused if its number of groups changes all
the same. `pg_attribute` maps the other types. `Etc/UTC` and `GMT` now also count as UTC, which has no test.

**Cost.** A respelled statement with grouping sets is parsed once more.

**Test.** `MendedExpressionsIT#anUntypedNullCanBeAnInstant`, `#isAnsweredRightly` and `#aViewsColumnsHavePostgresTypes`.
