# The console's Query button reached another table

**Found by** an independent tester (a model), in the console. With a namespace `a.b` beside a nested `a` > `b`, Query on a table of the first read the second's, and a `DELETE` made from it emptied that one.

**Cause.** The console joined a namespace's levels with dots. SQL splits a name at its dots even inside quotes, since JDBC tools send a nested namespace as one name.

**Fix.** The console quotes each level by itself, and writes no statement for a namespace with a dot in a level. It says why.

**Cost.** None. The button never reached such a table.

**Test.** `test_console.py#test_query_never_names_another_namespaces_table`.
