# A no-break space in a string became two spaces

**Found by** our test of parameters with random strings. Parameters were then spelled round it, but typed constants were not.

**How it showed.** After `e'\''`, a later `'a b'` with a no-break space was read, and stored, with two plain spaces. The same happened to
other unusual spaces, to quoted names, after a name such as `a$b$`, and inside `$$$5 ...$$`.

**Cause.** Before it parses, DuckDB replaces unusual spaces outside strings. That pass has a lexer of its own, which knows neither
backslashes nor block comments, and misjudges dollar quotes.

**Fix.** Our lexer already replaces those spaces, so the pass has nothing left to do. It has no setting. Every text that is not ASCII
now begins with a block comment that holds a dollar quote which never closes, so the pass takes all the rest for one string. Respelling the
constants would have cured only the ways to mislead it that we knew, and could not have cured quoted names.

**Test.** `SqlOptimizerIT#unusualSpacesStayInStringsAndNames`.
