# Of tenants that were deleted at once, only one was removed

**Found by** a reading of the code (by a model), in a search for the mistake that made [listings miss renames](listing-beside-busy-renames.md). An independent tester (a model), on the core, met it separately on three nodes.

**How it showed.** Three tenants with a table each were deleted in one log entry. All were locked out, but not all were removed: a tenant stayed `deleting`, and kept its name.
Of three request keys that were kept in one entry, two were never forgotten.

**Cause.** A home shard's chore was keyed by the time at which it falls due and by its log index. All commands of one entry share both, so each chore replaced the one before it.
By the code, the same could lose the chore that finishes a suspension, a change of retention or a change of name whose request has died.

**Fix.** A chore's id also has a hash of its work. Chores that are stored without one keep their keys. A reservation's own id is unchanged, since logged settlements are matched by it.
If an upgrade replays the end of a chore under its former id, the chore is done once more, which every chore allows.

Chores that were already lost do not come back. Deleting such a tenant again takes its removal a step further each time.

**Cost.** A chore's key and id each grow by eight bytes. Speed was not measured.

**Tests.** Both cases of `ChoresTest` failed before the fix. With it, the tester's script saw all 36 tenants removed.
