# Half a cascade passed for none

**Found by** a reviewer (a model), who read the code beside the manual.

**How it showed.** The manual says that a write which is cancelled, or fails with any code but 500, changed nothing. A `DROP SCHEMA ... CASCADE` that met a new or newly protected table ended with 403 or 409, or could be cancelled, with its earlier tables gone.

**Cause.** A cascade is many requests. When one was refused, the statement started over like any write that had lost a race, which told the ledger that it could be cancelled again. The next worker did not know of the earlier drops.

**A fix that was none.** We first added a few words to the error, and an exception to the promise. The PostgreSQL port then had to look for those words, a cancel had no error to carry them, and a worker's death lost them.

**Fix.** The checkpoint records that something was dropped. From then on the statement stays in the state that cannot be cancelled, and a final failure has the code 500. The promise has no exception again.

**What we could not do.** The cascade is still not atomic. Its tables lie in different shards, which never agree on one commit. A drop cannot be taken back either, since it frees the files at once and a dropped table must never reappear. Marking every table first would need marks that outlive a dead worker and are settled across a rebuild of any shard, which is a transaction between shards. Overriding the late protection would finish the statement, but would lose a table that its owner had just been told was safe. So the statement stops, and every table that it drops is one that it was asked to drop.

**Cost.** One field in the checkpoint. Such a cascade gets 500 where it got 403 or 409.

**Test.** `SqlConflictsIT#aCascadeThatHasDroppedATableCannotBeCancelledNorForgetIt` and `WorkerTest#aCascadeThatIsPartlyDoneNeverPassesForARefusal`. From level 7 on, a cascade is whole: see `cascade-dropped-some-tables.md`.
