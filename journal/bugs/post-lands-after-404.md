# A post by name can land after its resend got 404

**Found by** a reading of the code (by a model), and then shown on three nodes.

**How it showed.** A post without `table-uuid` waited in a paused node, and its resend got 404, since there was no table. The sender made the table and posted under a new key.
The node woke, and the row was there twice. When the sender kept its key, the row was there once.

**Cause.** A 404 for a table that is given only by name was kept nowhere. The same held for a posted file, and for an engine's change that asserts no UUID.

**Fix.** The home shard keeps the 404 [as it keeps a table's refusal](refused-post-lands-in-the-next-table.md), provided that no table has the name at that point in its log. If one has taken it meanwhile,
the post starts over. A post that had landed before its table lost the name still gets its first answer once the table has the name back.

We first rejected this fix. The late copy has the same bytes and key as the request of a sender that has made the table and tries again, so whatever shuts out the one shuts out the other.
We feared for a sender whose keys name its batches. But that sender gets a 404 that tells it to use a new key, as it already did for a missing namespace or a 400, while the repeated rows were silent.
It can also keep its key and add `create=true`, since the table then has the key, and answers the late copy with the first answer.

**Cost.** A keyed 404 takes one command on the home shard. Keyed posts by name to a table that is made afterwards take two more reads, until the refused keys end. Neither was measured.

**Tests.** `ResendsIT#aPostThatFoundNoTableDoesNotLandBesideItsReplacement` and `#norDoesAnEnginesChangeThatAssertsNoUuid` failed before the fix.

**Torture still expected the old rule.** It sends one keyed post to each table that takes a name. In a long run (seed 4200), that post got the kept 404, and the client stopped.
The home shard keeps a 404 only while no table has the name, so we take it that a copy which had timed out arrived between a drop and the next creation.
Torture now accepts that answer only if an earlier copy went unanswered. It then reads the table, to show that nothing landed, and goes on with a new key.
An independent reviewer (a model) showed that our first form of this was weaker, since the checker took such a post to be in doubt. It now counts as refused.
