# A small upload's way through a node

## The problem

An upload cost 0.63 to 1.14 ms of CPU on all nodes, and a prototype without the product's checks shows a floor of about 0.2. When a third of the writers flush on one tick, the whole write's p99 was 150 ms.

We had two profiles. One was of nine servers at full size, where the store and its front took a quarter of all CPU. The other was of three small nodes with files of 30 columns. Both were flat.
After [the footer](footer-pass.md) and [the look-up of absent rows](absent-keys.md#the-stores-index), no step took over 15 µs, except system calls.

## What changed

The figures are µs of CPU on all nodes for one upload, from `bench commit --columns 30 --rate 1500` with ticks, by stack. **They are one run each, and not under like conditions.** The old code ran on eight cores beside
other work, was overloaded, and stored only about four uploads in five; its figures are divided by all that were sent, so they are too low. The new code had ten cores to itself, with 0.24 stolen, and its compiler was still busy.

| | before | after | how |
|---|---|---|---|
| the receipt's footer | 65 | 40 | |
| the holder's promise to itself | 34 | 8 | It was an offer inside a prepare, with three responses, none of which left the node. It is now one call, and asks the filter. |
| authentication | 38 | 13 | Headers go to their places by a table. Timestamps of 256 seconds are remembered, and not of one: a pattern was parsed whenever two clients' clocks differed. |
| admission and the key's checks | 22 | 4 | Streams became loops. |
| the body and its digests | 35 | 15 | It is read once, and digests are copied from a blank one. |
| **the HTTP loops** | **341** | **163** | |
| the relay's thread | 119 | 91 | A batch is encoded once for both peers, and parsed in place. The JDK had copied each read-only buffer to take its CRC. |
| the writer | 136 | 151 | Its look-ups went. Its writes to the pack took 28 against 9, and batches are smaller on free cores. |
| checkpoints and following feeds | 66 | 64 | Since then, following decodes only a row's ballot. That was not measured. |
| **all** | **662** | **469** | |
| allocated, KB | 128 | 89 | Five copies of a 3.4 KB file are 17 of those. |

## A burst passes a window at a time

A node admits about 96 uploads at once, and only 16 while commits pile up ([intake.md](intake.md)). A tick of 900 uploads a node therefore takes 10 to 56 turns, and each turn paid the relay's gap of 2 ms and
the writer's spacing. Those waits exist to share a message and a sync, so they now end as soon as 12 writes wait for the message, or 24 for the sync. A writer whose batch is large because of uploads also no longer gives up its short time slices.

A throwaway program put 2,700 objects of 5 KB through three holders in one process, with real sockets and no HTTP, keeping a window full on each. It had ten cores to itself, with 0.2 stolen,
but shared its disk with a very busy machine. Each figure is the median of seven bursts, in two processes that took turns.

| ms for the burst | window of 16 | window of 96 |
|---|---|---|
| before any change | 339, 267 | 100, 84 |
| the cheaper code, with the waits as they were | 233, 251 | 79, 79 |
| and the waits ended early | 204, 192 | 95, 90 |

So ending the waits helped the narrow window and hurt the wide one, where it presumably only made messages smaller. The relay now sends early only while no more writes are on their way than are waiting.
A later series of three pairs, under the same conditions, gave this. The narrow window gains 7 to 13% in each pair, and the wide one no longer loses.

| ms for the burst | window of 16 | window of 96 |
|---|---|---|
| the waits as they were | 277, 233, 311 | 88, 93, 103 |
| **as it is now** | 242, 203, 290 | 83, 82, 99 |

The tables also show that **the store alone takes 80 to 100 ms over a tick of that size,** and that the narrow window more than doubles it. The uploads' window, and not their CPU, is the next thing to change for the whole write.
It protects the commit's p99, so it needs a quiet machine and both figures.

## Not built

| idea | why not |
|---|---|
| A lazy third copy | The relay's own vote already rides on another's sync. Asking only one peer at first [was built before](upload-messages.md#fewer-packets), and leaves nothing to hedge a slow disk. The prototype gained 7% by it. |
| Comparing digests of feeds, in place of entries | Following costs 36 µs and 17 KB an upload, to find nothing. It was [built later](store-costs.md#fingerprints). |
| Letting a node with one stopped group serve its others | A disk has one standing, one feed and one fence. Witnesses, pacts and purging all reason from those, so each would have to be kept by set of holders, on disk and in messages. `AbsenceTest` still has the case switched off. |

## What stands in the way

An upload is still 2.3 times its floor, and two thirds of it is now in the store. The kernel has about 100 µs: two writes and a sync on each of three nodes, the reply, and the relay's packets.
About 60 more keep each of three disks' rows, feed and list of packed objects, as messages that are built, encoded, logged and sorted. Only one log for the store and Raft, with rows kept in memory, would remove those.

We did not measure the whole write's p99 on a quiet machine. At 5,000 writes a second, a tick has 2,650 uploads. At 0.4 ms each they are 33 ms of work for all 32 cores, before any commit, so 30 ms is out of reach of this design.
