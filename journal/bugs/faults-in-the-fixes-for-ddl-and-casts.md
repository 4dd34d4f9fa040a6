# The first fixes for DDL and casts had faults of their own

**Found by** an independent tester (a model).

**How it showed.** After `CREATE VIEW`, its transaction could not read the view's tables. DDL that did nothing gave up a snapshot, a replacement took
its columns from an old one, and a rename moved a table that another had swapped in. A cascade that failed half done let `ROLLBACK` succeed. A
parameter that was cast in only one place made a `DELETE` remove other rows, and hex in `E'...'` was still misread.

**Cause.** Pins that no checkpoint had were released though the token named them. The transaction noted what DDL meant to change, and not what it did.
A place with no cast counted as disagreeing with the others.

**Fix.** `Sources` hands over the token's pins, and `Execution` notes whether any request took effect, which a failed cascade's error then says.
Renames and replacements check the present table. A bare parameter has its first cast's type. `PostgresConstants` knows more spellings.

**Cost.** A replacement conflicts if the table's columns changed after its transaction read it.

**Test.** `PostgresTransactionsIT#ddlKeepsTheSnapshotOfATableThatItDoesNotChange`, `#ddlCannotDiscardWhatCameAfterItsTransactionsRead`,
`test_postgres.py#test_a_parameter_has_its_casts_type_where_it_stands_bare` and `#test_other_spellings_of_constants_keep_their_values_too`.
