# `check` could not name a file whose copies were all damaged

Found by an independent tester (a model), on the operator's tools.

With every copy of one committed file damaged, the route of `check` answered 429 for ever. It named nothing, and audited no table after that file.

The audit used the commit's look-up, which waits for two intact copies and then fails for the whole page. It now has a look-up of its own, which takes an object as missing once every holder says that it has no intact copy. If a holder is
silent and the others have none, the audit still fails, since it cannot tell.

Damage is known only once something has read the copy. The audit reads each current file's footer before it goes through the objects, so it finds damage there by itself, and the scrub finds the rest. `check` no longer makes a second copy on its way.

`RepairTest#anObjectWithNoGoodCopyIsAnErrorUntilItsBytesAreSentAgain` and `RebuildIT#twoEmptyStoresStopOnlyTheStoreAndAfterARebuildCheckNamesTheLostFiles` cover it.
