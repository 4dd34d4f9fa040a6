# `check` failed behind a load balancer partway through an upgrade

**The problem.** A tester (a model) put a round-robin proxy in front of one new node and two of 0.5.0. `check` ended with "there is no route" in three runs of three, and `upgrade status` in one of three.
The command looked among the addresses that it was given for one with the new routes, and took each for a single node. Given only an old node's address, as the guide to installing has it, `check` compared no replicas.

**The options.** Asking the balancer again reaches a new node in the end, but a large shard's comparison has many pages, and each would have to be as lucky. It also does nothing for one old node's address.
So a command with a single address now takes the members' own addresses from the cluster, which both releases give. It leaves out those of another scheme, so that the admin token never leaves TLS.
It searches once for all groups, since a search among addresses that it cannot reach takes the whole timeout.
