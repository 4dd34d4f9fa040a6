# What an object's life costs its holders, and how fast a tick drains

## The problem

At 5,000 writes a second the whole write's p99 was 370 to 400 ms, against a target of 30, and [the store's threads were a server's largest consumer](where-the-time-goes.md).
A tick there has 2,700 uploads of about 5 KB. We asked what limits their drain, and where an object's CPU goes between its upload and its purge.

In a profile of a server at full size, the store's own threads had 15% of all samples. About half of that was the upload.

| thread | % of the server | mostly |
|---|---|---|
| writer | 5.1 | look-ups of rows 1.8, of which [most are gone since](absent-keys.md#the-stores-index); writes and syncs 1.1; keeping the lap's edits 0.4 |
| moving the live objects of packs | 2.8 | one look-up for each |
| relay | 2.6 | signing and sockets |
| index and files | 3.0 | look-ups for deletes and reads 1.6; serving the feed 0.6 |
| checkpoints | 1.6 | half was sorting |
| following feeds | 0.6 | finding that nothing is missing |

## The limit

A holder must take in the tick's 14 MB, check it and sync it. This disk overwrote and synced 1 MB in 1.0 to 1.4 ms, so that is 14 ms on a disk of its own, and up to 42 where three nodes share one.
The bytes are hashed five times on their way, for the object and for the frames, at 1.6 GB a second. With copies and sockets we put the floor at 35 µs an object on all three nodes.
So on one machine the disk alone uses up the target, whatever the code does.

## Method

`StoreBenchmark DIR 0 0 0 96 96 96 96` puts fifteen such ticks through three holders in one process for each number, which is the window of a node. It has real sockets and no HTTP.
*Quiet* figures had eight cores to themselves, with at most 0.14 stolen, but shared their disk with a very busy machine. Each is the median tick of a round, and the first round is left out for the compiler.
*Crowded* figures are CPU only, of the old and the new code side by side on 16 cores with a load average of 170 to 250.

## What changed

| change | by itself | how we know |
|---|---|---|
| A burst is copied to the log, and takes one sync | a tick 82 → 65 ms; the writer 47 → 38 µs | quiet, one pair |
| Partners compare fingerprints | following 8.8 → 0.6 µs on one holder, without the messages | crowded, `DiskBenchmark` |
| A checkpoint sorts by digits | 18.0 → 12.5 µs on one holder | the same run |
| Rows are read many at a time | 5.7 → 4.0 µs for one table's keys, 12.4 → 9.7 for any; a delete 15.0 → 11.5 | a throwaway with 2 million objects; the same run |
| The log passes the page cache by | the writer 233 → 213 µs with a window of 3; nothing with 16 or 96 | crowded; quiet |
| A cheaper keyed hash for the lap's edits | SipHash was 0.2% of the server; not timed apart | profile |
| A disk with room moves a pack at three quarters of garbage, and not at half | a third of the moved bytes, for packs of up to four times their live bytes in place of twice | arithmetic; **not timed** |
| The relay works while a node is kept out | the process 422, 460 → 140, 115 µs | crowded, with one of three dead |
| A node that is catching up offers its uploads to another | one message from it in place of two rounds | counted in `RelayTest`; not timed |

Together:

| | before | after |
|---|---|---|
| a tick with a window of 96, quiet, ms | 99, 103, 123; 101, 99, 95 | 81, 77, 76; 90, 78, 77 |
| with a window of 16 | 196, 147; 190, 150 | 145, 162; 212, 161 |
| CPU an upload with a window of 96, µs | 191, 247, 174; 249, 155, 182 | 201, 161, 158; 179, 152, 156 |
| an object's life on one holder, crowded, µs | 167 | 140 |

**The narrow window gained nothing.** Its time is 56 turns of a round trip, a sync and four wake-ups.

### One sync for a burst

A batch of over 256 KiB synced its pack and then the log, so as not to write its bytes twice. A window of 96 makes every batch that large, and the pack's sync is an append, which also waits for the file system's journal.
Each upload now adds 8 KiB to the limit. Larger objects, refills and moves keep the old way, since for them the disk's bandwidth counts.

### Fingerprints

Each holder read both partners' feeds, and looked up every key, nearly always to find that it had the vote. Now each keeps a hash of the key and ballot of its last 65,000 to 131,000 synced votes, and a partner is sent those.
Whatever they cannot tell is left to the feed: after a start, after a long absence, or once the disk has given up any vote other than by a purge. A false match needs a collision of 63 bits under a key that the tenant does not choose.

We expected misses to be rare, and read the whole part of the feed again after one. But half of the following's cost stayed. Keys share promises by hash, so by our estimate a holder refuses one vote in 10,000 during a burst, and most rounds have one.
It now asks for just those entries. If one of them is gone, it reads the whole part after all, since the partner may have lost its disk between the two calls.

### Relaying with a node out

A pact stopped the relay for all three holders, so a node's death tripled the store's CPU for an upload just when a third of the cores had gone. But a pact says only that its absentee makes no quorum with either of the two.
So the relay leaves out the absentee, which may not know that it is out, and a receiver refuses only a sender that it keeps out. The relay's own vote is then needed, and does not wait for another's sync.
A later pair of runs had eight cores to itself, while the host took five from the machine. With one node dead, an upload cost 325 to 386 µs before and 137 to 154 after, and a tick took 316 to 357 ms against 144 to 297.
The two syncs follow each other, so a slow disk counts twice.
No message changed. A node of release 0.5.0 still declines, and the rounds follow.

## Wider windows

While commits pile up, [a node lets in](intake.md) only a sixth of its window. By Little's law that is about 4,200 uploads a second on ten cores. Of those, 1,770 are not the tick's, so its 883 should take 365 ms. That fitted the measured p99 so well that we blamed the rule.

A throwaway build tried six rules for the uploads' window, one in each second, on the code from before this entry's changes. It ran three times on 32 cores of a busy host:

    ./tallyhouse bench mixed --steady --engines-together --rate 5000 --history-every 50 --stagger 8 --seconds 96

A cell has the p99 of the median second in ms, for the whole write and then for the commit. *Few* is a sixth of the window. The third run lost ten cores to the host, and collapsed under every rule.

| uploads under way | 4.2 cores stolen | 5.4 stolen |
|---|---|---|
| few, while as many commits are (as it is) | 498; 258 | 726; 344 |
| few, while twice as many commits are | 458; 221 | 792; 306 |
| twice few, while as many commits are | 549; 245 | 752; 316 |
| the window less twice the commits, and at least few | 588; 220 | 747; 332 |
| the window less the commits, and at least twice few | 532; 287 | 615; 285 |
| always the window | 562; 276 | 717; 287 |

**No rule stands out, so it stays as it is.** When CPU is short, the rule is not the limit. Whether it is on a quiet host, these runs cannot say.

## Wrong guesses, and what was not built

| idea | result |
|---|---|
| Direct writes would speed up a burst | A loop of 1 MB writes fell from 371 to 146 µs of CPU. The tick did not move, until the pack's sync had gone too, and then it was the same with and without them. They stay for what they save small batches. |
| Reading tombstones before the writer purges them | It cost 2.2 µs an object, for look-ups that are mostly in memory. Removed. |
| Whole filters and indexes, outside RocksDB's cache | A look-up took 10.6 µs against 12.4. Their memory grows with the store. |
| No filter in the last level, and no compression above it | 11.9 µs against 12.4. |
| AES-GCM in place of HMAC on frames | 1.3 µs against 3.3 for 5 KB, and 0.44 against 0.27 for 100 bytes. It would save 8 µs an upload, less what all small frames lose. A change of the handshake is too much for that. |
| A lazy third copy in a burst | It would take a third off the writer during a tick, and save no CPU. The writer is not what limits the tick. |
| Keeping a pack's tail in memory | It would save a write for each batch, a tenth of the writer at low rates. But that write could then fail after the acknowledgement. |
| All relays sending on one grid of the wall clock | Both partners' batches could share a sync. We estimate 3% of a plain write, if the clocks agree within 0.2 ms. |
| One log and one sync for the store and Raft | Not built. In a prototype, a second log added 40 to 115 µs to a write. A write's upload and commit follow each other, so they would share syncs only with other writes. |

`multiGet` in RocksDB's Java binding may give null for a key that it failed to read, as for one that is absent. Each null is therefore read again singly.

## What stands in the way

- **A tick is short of CPU.** Its 1,667 writes cost about 3 s of it, on a machine that has ten cores to spare. The store's part is under a third of that.
- **The store is four times its floor when warm,** at 155 µs against 35, and three times that again in a cluster, where batches are small and the code is cold. With a window of 3, the kernel had half of the writer's and the relay's time.
- **Each holder has one relay and one writer,** which spend 13 and 15 µs on an object. So no tick of this size passes in under 40 ms, on any number of cores. Three nodes each see every object; nine see a third.
