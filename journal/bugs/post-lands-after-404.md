# A post by name can land after its resend got 404

**Found by** a reading of the code (by a model), and then shown on three nodes.

**How it showed.** A post without `table-uuid` waited in a paused node, and its resend got 404, since there was no table. The sender made the table and posted under a new key.
The node woke, and the row was there twice. When the sender kept its key, the row was there once.

**Cause.** A 404 for a table that is given only by name is kept nowhere. By the code, the same holds for a posted file, and for an engine's change that asserts no UUID.

**Fix.** It is open. The home shard could keep the 404 [as it keeps a table's refusal](refused-post-lands-in-the-next-table.md), and that was rejected without being built.
The late copy has the same bytes and key as the request of a sender that has made the table and tries again, and a node that wakes cannot tell how long a request has waited in its socket.
So whatever shuts out the one shuts out the other. A sender whose keys name its batches would get a final refusal for each batch that it sent before its table existed, which risks a loss in plain use
to prevent a repeat that takes a paused node and a change of key.

A sender is safe if it keeps its key after a 404, gives `table-uuid`, or posts with `create=true` from the start.

**Test.** `ResendsIT#aPostThatFoundNoTableDoesNotLandBesideItsReplacement` is expected to fail.
