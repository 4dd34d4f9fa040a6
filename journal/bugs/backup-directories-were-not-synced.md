# A backup's new directories were not synced

**Found by** an independent tester (a model), by reading.

**How it showed.** It never showed. A loss of power just after a backup to a directory could have taken that backup.

**Cause.** `DurableFiles` synced a file's directory, but not the parents of the directories that it made.

**Fix.** It makes them as the store did, and the store now uses the same code.

**What it costs.** One sync for each new directory.

**Test.** None, since the tests cannot cut the power of a real file system.
