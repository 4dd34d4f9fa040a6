# A receipt let a commit land with a file that was already lost

We had [accepted this](../design/upload-receipts.md#one-copy) when receipts were designed. A review (by a model) took it up again.

A file was uploaded, both disks that had it were lost, and the store was rebuilt. A commit with the file's receipt was then acknowledged, perhaps long after the operator had run `check` and cleaned up. Compaction's commits
rest on the same kind of knowledge, and would have swapped intact files for a lost one.

An age limit on receipts would have narrowed the gap, but costs every slow writer its receipts. Losing an acknowledged write takes a group with no majority and then an operator's word, and both show in the roll call. So a known upload is now
trusted only if a majority of every group has said within 2 s that it is current, and no holder has gone on unproven since the upload. Otherwise the commit looks the file up, as it does without a receipt.

What remains is what a look-up has too: disks that are lost in the moment between the check and the log, and damage that nobody has read yet.

A node that takes commits asks each store node twice a second, and its first commit after 2 s without any makes a look-up. That was not measured.

`RebuildIT#twoEmptyStoresStopOnlyTheStoreAndAfterARebuildCheckNamesTheLostFiles` shows it.
