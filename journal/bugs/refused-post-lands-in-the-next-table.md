# A refused post landed in the next table of its name

**Found by** an independent tester (a model), on the core.

**How it showed.** A post by name waited in a paused node, and its resend got 400 for a value too large for an `int`. The user made the table again with a `long`, and posted under a new key, as the manual says.
The node woke, and the row was there twice. A post with `create=true` that got 404 for its namespace landed in the same way.

**Cause.** Only the table that refused a post kept the refusal, and a missing namespace was not kept at all.

**Fix.** Before a keyed post by name is refused, the home shard keeps the refusal under the name, provided that the table still has it. A node asks once, for each table, whether earlier tables of the name left any.
If not, it remembers the table's name version, which the table's shard checks on each post, so a name that leaves and comes back is asked about again. Posts that landed are not noted, so a replay still lands in a new table.
A creating post's binding now keeps the 404 for a namespace.

Checking only the copies that came before their table was made would not work: a paused node reads its socket after it wakes, and a key need carry no time.

**Cost.** A refusal takes one more command, and is a 429 while the home shard is out. A node's first keyed post to a table takes two more reads. So does every keyed post by name to a table that inherits refusals,
until their keys end. Posts with a `table-uuid` are unchanged. None of this was measured.

**Tests.** `ResendsIT#aRefusedPostDoesNotLandInTheNextTableOfItsNameButAReplayedOneDoes`, `#norInATableThatHasTheNameAgain` and `#aCreatingPostThatFoundNoNamespaceDoesNotLandOnceThereIsOne` failed before the fix.
