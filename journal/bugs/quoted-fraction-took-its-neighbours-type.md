# A decimal that was sent as a string was rounded to its neighbour's type

**Found by** an independent tester (a model).

**How it showed.** `sum(quantity * ?)` with `"0.25"` gave 0, and `DELETE ... WHERE price >= ?` with `"9.994"` removed 9.99. The manual advises such strings.

**Cause.** A string parameter becomes a quoted constant, and DuckDB casts that to the type of the other operand.

**Fix.** If a statement has a quoted fraction with no cast, `QuotedFractions` looks in its plan for implicit casts that would round one, and takes the quotes off just those. The text alone cannot tell, since `code = '0.250'` must stay a string.

**Cost.** Such a statement is planned at least once more. It also [broke some forms](mends-of-rare-forms-broke-common-ones.md) at first.

**Test.** `CastsAndDecimalsIT#aQuotedFractionIsRoundedOnlyByACastOrAColumn`.
