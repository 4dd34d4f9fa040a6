# SQL read a JSON column as text

**Found by** an independent tester (a model), who compared a product-analytics model with DuckDB's answers.

**How it showed.** With `p JSON` holding `["a","b"]`, `p[1]` gave `[`, the text's first character. `json_object`, `to_json` and
`json_group_array` encoded the value a second time, and `properties.utm.source` failed.

**Cause.** Iceberg has no JSON type, so the column is a string with a comment. Writes looked at that comment, and scans did not.

**Fix.** A scan gives the type `JSON` wherever the comment declares it, at any depth. We weighed three ways:

- A cast parses every value once more. Worse, one bad value from another engine would fail each statement that reads the column,
  including those that could mend it. We tried eleven ways to get the type in SQL; each parsed the text, quoted it or left it text.
- `coalesce(TRY_CAST(p AS JSON), to_json(p))` never fails, but an `UPDATE` of another column would then store the bad value with quotes.
- A function registered through the C API hands back the very same vector under the other type. It copies and parses nothing, so we chose it.

`CREATE OR REPLACE TABLE t AS SELECT p ->> 'plan' AS p FROM t` used to keep the declaration, because a passed-on column could not be
told from text. It now makes a text column.

**Tests.** `SqlDialectIT#aJsonColumnIsReadAsJsonAtAnyDepth`, `#textInAJsonColumnThatIsNoJsonIsKeptAndCanBeMended` and `#aJsonColumnThatIsReplacedByTextIsText`.
