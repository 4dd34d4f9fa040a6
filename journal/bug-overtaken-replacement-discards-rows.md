# An overtaken create-or-replace discarded acknowledged rows

## Who found it
It was a known issue, kept on purpose because Iceberg's own catalogs let a replacement win.

## How it showed
Rows that were acknowledged while an engine wrote its replacement left the table, even when the replacement was selected from that table. A copy of the request that came after its key had
expired emptied the table again.

## The cause
Such a request asserts nothing about `main`, and the catalog renumbered its snapshots past any commits that had overtaken it.

## The fix
The first snapshot's sequence number says which head the engine loaded. The catalog reads the snapshots since then, and answers 409 unless each is a rewrite or an empty append. One that has expired
counts as a change. The commit is then a compare-and-swap on the head that was checked. A late copy is refused by the same rule, since its first landing is among those snapshots.

A replacement with no snapshot says nothing of what it loaded, and has read no rows. It takes effect at its commit.

## The cost
An engine's replacement of a busy table needs a gap between commits. So did SQL's `CREATE OR REPLACE TABLE`, which then [starved](bug-sql-replacement-starves.md). An overtaken replacement reads the later snapshots' rows.
Speed was not measured.

## The test
`StockClientIT#aReplacementThatNewRowsOvertookIsRefusedAndLosesNothing`. Three tests that had appends overtake a replacement now have rewrites do so.
Seven tests of Iceberg's compatibility kit expect the old behaviour, and the manual now lists them.

## A replacement that keeps its columns
An independent tester (a model), checking a record of clients' requests, raced two replacements and got one's columns with the other's rows. Iceberg's builder sends no
`set-current-schema` if the columns are those that it loaded, and a replacement asserts no schema. The rule above refuses it only if the winner made a snapshot. So a replacement
that sets no schema now also gets 409 unless its snapshot names the current one.
`StockClientIT#aReplacementThatSetsNoSchemaIsRefusedOnceAnotherHasChangedTheColumns` shows it. The first version of that test used the stock client, and was wrong: its
replacement landed, with or without the fix. That client adds `set-current-schema` itself, so it restores its own columns.
