# A grant for a namespace opened a dropped table of that name

**Found by** an independent tester (a model).

**How it showed.** The table `hr.pay` was dropped and a namespace took its name. A new credential with `write:hr.pay` then read the old rows through `UNDROP`.

**Cause.** A grant does not say which kind it names. The rule that no granted name is both kinds looked only at living tables.

**Fix.** When a grant meets a name that a kept drop had as the other kind, the home shard notes that path for good. A grant of just that path then opens no dropped table, and a wider one still does. That also covers the reverse, a table that takes the name of a dropped table's namespace.

**Wrong guesses.** The report proposed to refuse while the namespace exists. But the grant's holder may drop that namespace.

**Cost.** While a tenant has kept drops, each new name reads its keyring once more.

**Test.** `NewRowsIT#aGrantForTheOtherKindOfNameOpensNoDroppedTable`.
