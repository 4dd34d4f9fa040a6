# One fast clock at a start expired live rows

**Found by** an independent tester (a model).

**How it showed.** Two of three nodes started, one of them 60 days ahead. Tables that keep 30 days lost today's rows. The tester saw it in three runs of five. Our one run of the script on 0.6.0 passed, as it does when the other node gets the turns.

**Cause.** Maintenance got the node's clock before any other machine had borne it out. On a lone node, the same clock also let a sweep take fresh uploads and refuse later ones.

**Fix.** Both go by [a time that the node is sure of](../design/deleting-by-age.md). A sweep names that time to the shard, from level 7.

**Cost.** After an outage of over an hour, rows and orphans go up to a day later. Each worker writes a small file every ten minutes.

**Tests.** `SureClockTest`, `RowExpiryTest#noRowGoesByATimeThatIsInDoubt` and `CollectionTest#aFastClockMakesNoUploadAnOrphan`.
