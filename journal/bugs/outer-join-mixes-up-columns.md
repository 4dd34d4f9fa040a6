# An outer join gives one column another's values

**Not fixed.** No fix was tried, for lack of time, and no test in the build shows it.

**Found by** us, while reading 3,983 subjects of DuckDB's newer commits and running 391 of its newer test files.

**How it showed.** `SELECT a.i, b.i, c.i FROM u b LEFT JOIN u a ON (SELECT 3) = a.i JOIN u c ON b.i < c.i` gave `3,3,1` for `3,1,2`. Answers differed in 48 of those files, often only in notation. About ten differences are unexamined, such as `random()` in a join's condition, and 1,280 errors are unread.

**Cause.** DuckDB fixed it in its ordering of joins (`c263aaaa8b0`).

**Left to try.** Refuse or rewrite the form. The same reading found that `rank(ORDER BY ...)` is wrong in a frame that ends before its row, and that `json_group_array` over a window ignores its own order. Refusals of those two passed their tests, but came too late for a whole run of the build.
