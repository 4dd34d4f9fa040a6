# Rebuilds that did harm

## The problems

A study found two, on real processes.

- While a dead node was being replaced, one source was paused for 70 s. All 60 moving groups were called off, and the newcomer dropped 124 of its 169 rows, 37 of them finished copies. With terabytes in a group, one slow reboot could discard weeks.
- A silent zone was rebuilt on the other two. Each survivor went from 108 groups to 162, and it all moved back afterwards. That fills any cluster that is over two-thirds full.

By arithmetic, the fixed rates were a third: a node of 667 TB would take 74 days to refill and 460 to scrub, even on an idle cluster.

## Moves

We expected to need a "suspended" state in the map. None was needed: the store's passes already resume, so the planner only has to stop calling moves off. It now waits for a silent node
as long as it would before replacing it. A newcomer says whether it is unfit only because it is starting or catching up, so a reboot differs from a failing disk.

Waiting has one cost. A moving group needs a majority of its target too, so with a source and the newcomer both down it stops, though its old holders could serve. That case is still called off after a minute.

Not done: a newcomer still fills up to 64 groups at once, so a move that is called off for a dead source still discards all of them.

## Zones and holds

A silence is excused while the node is held, or while every data node of a zone of several is silent. Merely ignoring the silence would not do. When the first node of a zone returned, the others would
all be overdue, and would be rebuilt onto it. So the wait starts anew when the excuse ends.

The operator's word to rebuild is the existing `nodes drain`. We considered excusing any third of the nodes, for clusters without zones, and left it: two dead nodes of six would then never heal by themselves.

## The pace of repair and scrub

A rate derived from a target duration would ignore the writers. Instead each node says in its heartbeat whether its Raft thread and its disks' syncs were within twice their best time and 2 ms. The pace rises by a tenth each
half second while that holds for the nodes concerned, and halves when it does not. It stays between the old default and 32 times that, and a rate that an operator has set is fixed.
This has been tested against a model of the signal only. We have not measured it on a large store.
