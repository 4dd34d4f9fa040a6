# JSON and text were rounded to the number that they were compared with

**Found by** two independent testers (models).

**How it showed.** `properties.revenue > 0` missed 0.49, and `DELETE ... WHERE properties.revenue = 0` removed that order. `n = v` held for 2 and `'1.6'`. `properties.plan = 'pro'` failed with "Malformed JSON".
While mending it we found more of the kind. `LIKE 'pr%'` never matched a JSON string, a time in a text was cut to a date, and `2 = true` held in JSON. Subqueries, lists, `greatest`, `max` and `ORDER BY` compared JSON's text, in which 9.5 is more than 100.

**Cause.** DuckDB casts text and JSON to the other side's type for an operator, and that cast rounds. Everywhere else it casts the other side to JSON. No setting changes either.

**Options.**

- Our first attempt looked for those casts in the plan, and read the text as a decimal with one more place. It could not see a comparison that has no cast, such as JSON with JSON, had no room beside 38 digits, and needed a new plan for each copy of an expression. We replaced it.
- A cast to `DOUBLE` takes 9007199254740993 for its neighbour.
- A cast to `VARIANT` is exact, but orders by type first, so that `"pro" > 0` is true.
- We chose a probe and keys. `TypeProbe` plans a copy of the query in which each operand is packed into a struct, which tells its own type. `Comparands` then maps each side by itself, so joins still hash. Numbers become a `NumberKey`, a text that sorts as the number does at any size.
  A constant text becomes a number instead, so that `day = strftime(...)` still skips files.

**What failed on the way.** With its constants left out, the probe took `v = 1` and `v = 2` for one aggregate, so they stay. A group that grouping sets repeat is in the tree only once, and its other copies must be changed too. `GROUP BY ALL` does not let `ORDER BY` compute from a group, except through `any_value`.

**Cost.** A statement that compares a column with anything but a string is parsed and planned once more, and so is one that compares or sorts beside a JSON column.
Over 100 rows on a busy machine, the medians of 40 alternating runs were 76.2 ms with no probe (`event = 'e5'`), 79.4 ms with one (`id = 5`), and 79.8 ms with a mend (`p.r > 0`).
Counting 3 million rows on four busy cores took 1.0 s with `p.r > 0` and 0.25 s with `p.r::DOUBLE > 0`, and 0.27 s with `p.plan = 'p1'` against 0.18 s with `->>`. Keys are made in Java; copying whole vectors took a comparison of short texts from 0.93 s to 0.63 s, and hardly helped JSON.
A tester (a model) counted 1.5 million rows on busy cores with C1 only, best of two runs, against 0.5.0. A text column took 1.2 s against 0.3 s with `uid = 17`, and 3.9 s against 0.3 s with `uid IN (17, 18, 19)`, probably since DuckDB makes a short list into one test for each value. `uid = '17'` needs no key.

**What is left.** `USING` and `NATURAL JOIN` give their casts no place in the text, so text beside a number is refused there, even if all its values are whole. DuckDB takes a fraction out of a document as a double.
A text beside JSON in `coalesce` becomes JSON, so `coalesce(p.absent, '1.10') = '1.1'` holds.
[Other orders](json-numbers-sorted-as-text.md) were mended later, and [functions of text](json-string-keeps-its-quotes.md) were not. A query whose plan has no form in JSON is not checked.

**Tests.** `SqlRoundingIT`, which also checks 18 forms of comparison against exact arithmetic.
