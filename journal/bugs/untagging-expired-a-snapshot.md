# Dropping a tag expired its snapshot although `gc.enabled` was false

**Found by** an independent tester (a model), as a lead.

**How it showed.** A snapshot had outlived the retention under a tag, and `gc.enabled` was then set to false. When an engine dropped or moved the tag, the snapshot went.
A request that both dropped the tag and expired the snapshot was accepted too.

**Cause.** The property only stopped the floor from rising, and such a snapshot is already below the floor. The refusal of an expiry looked only at the snapshots that would raise it.

**Fix.** While the property is false, the shard turns a snapshot that loses its last tag into a restore point, whichever route dropped the tag. It goes once expiry resumes.
Refusing the drop would have been less code, but would stop a job that moves a tag each night. Any request that names snapshots to expire now gets 400.

**Cost.** Such a table keeps those snapshots' files.

**Test.** `IcebergRetentionTest#aSnapshotOutlivesItsLastTagWhileCollectionIsOff`, which failed before.
