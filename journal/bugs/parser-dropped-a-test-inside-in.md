# The parser dropped a test inside IN, and the backslash of a Unicode escape

**Found by** an independent tester (a model).

**How it showed.** `DELETE ... WHERE paid NOT IN (EXISTS (...))` removed other rows, and `E'caf\u00e9'` was stored as `cafu00e9`.

**Cause.** DuckDB 2.0's parser keeps only the subquery of a lone `EXISTS`, `IN` or `ANY` in a list, and does not know `\u`. Its syntax tree shows
neither fault.

**Fix.** `ListTests` wraps such an item in `coalesce`. The lexer resolves Unicode escapes, and refuses malformed ones.

**Cost.** Such a column has another name unless it has an alias.

**Test.** `SqlStandardIT#aTestInsideInIsKept` and `#unicodeEscapesGiveTheirCharacters`.
The fix was written before any test had been seen to fail. We later took it out, and saw the failure.
