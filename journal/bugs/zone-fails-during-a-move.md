# The failure of one zone stops a group that is moving inside it (open)

**Found by** an independent tester (a model).

**How it shows.** A node is drained to another of its zone, and that zone fails meanwhile. A shard stays down until the zone is back. Nothing is lost.

**Cause.** Between the newcomer's promotion and the leaver's removal the group has four voters, and needs three.

**What we did.** We shortened that time. A leader that leaves hands over before the promotion, and the removal follows the promotion without the pause of 100 ms.

**Why it is open.** Demoting the leaver first would leave two voters for a moment, and then the failure of a single node would stop the group. Every order of single changes has such a moment.
The cure is joint consensus, which MicroRaft lacks. We did not try to add it.

**Tests.** `MembershipTest#aLeaderThatLeavesHandsOverBeforeThereAreFourVoters` covers the order. `#aGroupGoesOnIfItLosesBothItsLeaverAndItsNewcomer` is expected to fail.
