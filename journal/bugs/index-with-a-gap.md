# An index with a gap made repair delete committed files

Found by an independent tester (a model), on the store.

## How it showed

One node was down while files were committed. A second lost the last 100 bytes of its index's MANIFEST and was restarted. When the first came back,
1,457 of 2,100 committed files were deleted from the third node, which had every byte. `status` passed.

## The cause

RocksDB takes a MANIFEST with a cut end for a whole one. It forgets the last flush, and then replays the newer write-ahead log on top. The index
so lacked some checkpoints and had later ones, among them the stamp that proves a disk current. Two nodes now had no row for those files, which is
what an upload looks like that was never acknowledged, and repair dropped them. By the same gap a deleted object's row could come back.

## Options

| option | why not, or why |
|---|---|
| RocksDB's `track_and_verify_wals` | Not tried. It says nothing about a log that an earlier release wrote, and covers one way to get a gap. |
| Count the rows at every start | A start would take as long as the index is large. |
| A row for each checkpoint | They would pile up for ever. |
| **Each checkpoint replaces the last one's row, beside a first row that stays** | A gap leaves a third row, or takes the first. |

On paper the first row began as checkpoint 1's own. A gap from checkpoint 2 on would then have left exactly two rows, so checkpoint 1 writes two.
A directory of an earlier format has no such rows, and is held against its count of rows until its first checkpoint. That also finds a gap that is already there, unless it cancels out.

Refusing to start would have been simpler, but the cure for that is to empty the directory, and it may hold last copies. Each row is still a vote that the
node cast. So the rows stay, the feed, the queues and the packs' use are derived from them again, and the node comes back as an old disk with no cursors.
Without that step, compaction would trust a stale figure and delete packs that rows name.

## Cost

Two edits and a short scan for each checkpoint. The first start after the upgrade reads all rows once. Neither was measured. The store's format is 3.

## Tests

`LastCopyTest#anIndexThatHasLostTheEndOfItsManifestDeletesAndRevivesNothing` and `PowerLossTest#anIndexOfAnEarlierFormatIsHeldAgainstItsCountOfRows`.
