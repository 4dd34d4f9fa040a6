# A namespace with a dot was taken for a nested one

**Found by** a review of the code (by a model).

**How it showed.** With a namespace named `a.b` and a namespace `b` inside `a`, `"a.b".t` reached the nested one's table, and
the other could not be named.

**Cause.** SQL lets a quoted name with dots stand for several levels, because DuckDB parses only three parts.

**Fix.** Such a name means the dotted namespace if only that exists, and is refused if both do. So is a query's default
namespace.

**Cost.** One more lookup for each such name in a statement.

**Test.** `SqlDialectIT#aNamespaceWithADotIsNeverTakenForANestedOne`.
