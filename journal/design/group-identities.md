# Telling a new shard from a lost one of the same number

A rebuilt root group may forget shards, and the next that is added gets a forgotten number. [That lost commits](../bugs/lost-shards-number-was-reused.md). These options were weighed by reading the code. Only the last was built, and none was timed.

| option | why not |
|---|---|
| Skip numbers after a rebuild, as ids are skipped | The rebuilt map cannot know how many were lost, the map is a dense list, and a UUID has room for few numbers. |
| Only set aside replicas that the map lacks | It is needed, but a node that stays away until after the second split never sees such a map. |
| A second, unique number for Raft, the log and the directories | Every caller of `Groups` would need a translation, and operators would no longer find shard 2 under `groups/2`. |
| The map's version as the identity | It could be ordered, but a root group that is brought back from old disks repeats versions. |
| A random identity beside the number | Chosen. |

The identity is in the map, in the name of an empty file in the group's directory, in probes and in requests to a leader. Raft's own messages and shared rows needed nothing, since they name their members' random incarnations.
It is a file's name because a flipped bit in its content would have set a lone node's only rows aside.

The first version set aside whatever the map lacked. That was the map's word again: in a larger cluster, a parent and its child can both come back whole after the root group was rebuilt without them, and the child then has the only rows.
So a node keeps the last map that had more shards, stops the lost ones, and asks each child's parent. A child that is needed goes back into the map, as `ClusterServiceTest#butAChildThatItsParentCountsOnGoesBackIntoTheMap` shows.
That fails if its number has been used again meanwhile, or if a shard before it is not needed. A lost shard that no split made is always set aside.

A replica that is set aside may be the last copy of commands that the rebuild gave up. It is therefore kept like a damaged directory, and erased eight hours after the node's groups are whole.
A directory that is found at a start goes only after the root group itself has confirmed that the map lacks it.
