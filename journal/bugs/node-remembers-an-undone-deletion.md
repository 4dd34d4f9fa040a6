# A node kept refusing a tenant whose deletion a rebuild had undone

**Found by** a reading of the code (by a model), as a lead about a 401 and a deletion after a rebuild. No path was found by which a 401 undoes a deletion. It is the other way round.

**How it showed.** In a test of the lease; it was not run on a cluster. A node that has seen a tenant deleted answers 401 to all of its secrets, even new ones, after a rebuild has brought it back.

**Cause.** The node took news of a revocation as final, and so never asked again. A deletion revokes every serial.

**Fix.** That news lasts for a lease like any other, and is renewed in the background.

**Cost.** A revoked token that is still in use causes a read of the keyring every 15 s. A node that cannot read it for 50 s answers that token with 429 instead of 401.

**Test.** `KeyringLeaseTest#aDeletionThatARebuildHasUndoneIsForgotten`.
