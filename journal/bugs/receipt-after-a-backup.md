# An upload receipt outlived the backup that lost its file

**Found by** a review (by a model) of what else a restored backup issues again.

**How it showed.** All of a store's disks went back to a backup and rebooted, which passes for a power cut. The store then vouched, without a look-up, for an upload that it no longer had. A commit with that receipt
would have landed a missing file. We ran the store's part alone.

**Cause.** [Receipts were doubted](receipt-after-rebuild.md) only after a rebuild or a vouch.

**Fix.** A node also looks up any upload from before its own start, since every node restarts for a restore. It measures back from the present time, because its clock may have been wrong at the start.

**Cost.** After a restart, commits of earlier uploads make one look-up each.

**Test.** `WrongDisksTest#anUploadThatABackupLacksIsNotTakenOnTrust`.
