# Two losses that no node can tell from a power cut

Both stay open. This is an argument, and nothing was built or measured for it.

A node decides by its disk, its settings, its machine, its peers and the bucket. If all of those are the same in two histories, it does the same in both. A power cut of all nodes must need no operator, so whatever looks like one is treated like one.

## A block-level copy that starts first

In one history all nodes lose power and start again, and a table is dropped. In the other, their volumes are copied while they are off, the copy starts with the same secret, addresses and paths, and a table is dropped there. The original has not run, so the bucket is the same too.
The first must delete the table's files, or erasure would wait for an operator after every power cut. So the second deletes them as well.

| idea | why it fails |
|---|---|
| Ask for a code after all nodes have rebooted | Every power cut then stops moves and erasure until an operator acts, and the disks fill. |
| Record the machine's or the volume's serial number | A cloud or a scheduler often attaches the same volumes to other machines after an outage, and a copy that is tried on the same machines keeps theirs. The first needs an operator again, and the second still deletes. |
| Delay deletes for some days | It only postpones the loss until the original starts later than that, and breaks the bound on erasure. |
| Have the original record that it was copied | It is off while that happens. |

## Two disks that are rolled back

In one history A and B acknowledge a write that C misses, and are then rolled back block by block and rebooted. In the other the write was never sent, and A and B lost power. All three disks are the same in both, so the group goes on in both.

| idea | why it fails |
|---|---|
| Wait for all three before acknowledging | One dead node then stops all writes. Recording that it is out does not help, since the rollback takes that record too. |
| Record each commit in the bucket first | It adds a bucket's round trip to the wait that we exist to keep short, makes its outages ours, and many clusters have none. |
| Record a high-water mark there now and then | It cannot bring the write back, and misses the last interval. The store's marks are already such a record: disks that are over ten seconds old lose their title, and `status` says so. |
| Let clients quote the last snapshot that they saw | They can already, with `base-snapshot-id`. Stock engines keep no such memory across restarts. |

`TracelessRollbackTest` shows the second loss, and is expected to fail. A test of the first would be step for step a test of a power cut.
