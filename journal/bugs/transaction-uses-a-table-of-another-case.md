# A transaction read and emptied the wrong table

**Found by** an independent tester (a model), from reading how a transaction finds its pins.

**How it showed.** A namespace had the tables `Users` and `users`. Once a transaction had used `users`, the unquoted name `Users`
gave the rows of `users`, and `DELETE FROM Users` emptied `users`. Outside a transaction, both statements meant `Users`.

**Cause.** A name is tried as written, and then in lower case. A statement that runs again skips the spellings that its first attempt
did not pin. The transaction's pins were counted among those, although they were taken for other statements' names.

**Fix.** Spellings are skipped only if the statement's own checkpoint has one of them.

**Test.** `PostgresTransactionsIT#aTransactionTellsApartTablesWhoseNamesDifferInCase`.
