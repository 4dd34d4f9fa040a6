# A node with no free byte could not start

We knew of it from the work on [full disks](../design/full-disk.md), and the runbook said not to restart such a node. A review (by a model) took it up, since a crash or a reboot does not ask.

RocksDB writes to open: a new MANIFEST for each database, and for the store's index whatever its own log holds. Starting every database read-only would have needed a second way to run each of them.

A node now keeps a file of 64 MiB, and deletes it when it starts with less than that free. We had turned such a file down for a *running* node, since whatever filled the disk takes that room too. That still holds for another program that is
writing at that moment. The node's own parts stop at their reserves, so they leave it alone. The room is allocated and not written, so it costs a start nothing.

The first version made the file only if it was missing, and failed on a real full ext4 image. The directory had been copied there, which left the file sparse. Each start now allocates it anew.

It costs 64 MiB for each node, and covers only the filesystem of `node.directory` itself. A disk that fills up twice with no start in between has no file left.

`BallastTest` shows the rule. By hand, a node of a small cluster then started and served on an ext4 image with no free block. That needs root, so no test of the build does it, and we did not try a node with a large index.
