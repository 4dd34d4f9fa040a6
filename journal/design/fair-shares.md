# Sharing a node without guessing

[One scheduler](one-scheduler.md) later replaced the slots.

## The problem

[The pacer](pacing.md) made `bench noisy` pass by giving DDL, listings and large commits 15% of a node whenever a second tenant committed, divided by
the commits under way, and then by three. It never looked at the node. One tenant's 20 commits a second of 30 wide files went from 11 ms to 4.3 s, with 28%
refused, while half the cores were idle. Heads, pins and loads had a queue whose slots were divided in the same way, down to 4.

**Why create, rename and drop took 4 to 5 s.** We first suspected the 4 s deadline of a [name's reservation](names.md), since the number fits. But only a
request that meets a lost step waits for that. The pacer explains it by arithmetic. On 8 cores, at its floor and with all three kinds waiting, DDL had
0.15 × 8 / 10 / 3 = 0.04 cores, and it guessed 4 ms a request: ten a second. The `mixed` load sends each of nine nodes just that. So the queue grew to the
pacer's patience of 5 s, and what passed that was refused.

## Options

They were weighed by reasoning and in the model below; only the last was built.

| option | why not |
|---|---|
| Keep the pacer, with better estimates and a larger share | any fixed share is too small on an idle node and too large on a full one |
| One fair queue for everything | beside a crowd of 300, the largest honest tenant is due 1/301 of the node, and most of its commits are refused |
| A rate for each tenant, steered by the CPU | compaction, SQL and other programs can keep the CPU full for ever, and the rate would then fall without end. A number of slots paces itself |
| Charge each request's measured CPU | a virtual thread has no CPU clock, and most of the work is on other threads and nodes |
| Steer by small requests' latency | it needs a quiet value, which a busy cluster shows only if heavy work is stopped now and then to look |
| **Slots whose number follows the measured CPU, a few more for each tenant, and a charge of slots times real time** | chosen |

A slot is an eighth of a core, since a small request computes for about that much of its time. That and 8 KiB of body a slot are the only estimates left, and
they decide only who goes next on a full node. A listing that scans much and returns little, or an engine's commit with huge manifests, pays for its time.

The number of slots is multiplied ten times a second by the square of 85% over the measured use, and at most doubled. It never falls below four cores' worth,
which makes a false "full" cheap. With nobody waiting it rests at one long request a core, so that a flood does not start with hundreds.

The JDK's figure for the machine's load ignores `taskset`, so the meter reads the allowed cores' idle time from `/proc/stat`. The process's own time covers a quota.

## What the model found

`SharedCoresTest` runs the real queues on a model of eight cores, with a manual clock. At first five of the 24 tests of admission failed, two of them old ones.

- **A tenant's own 64 slots were the whole node.** A flood of small commits got 5.3 times the CPU of a flood of large ones. Own slots are now 64 only until the
  tenant has had requests waiting for 100 ms, then 16, and a tenant with requests waiting pays for them. That gave 2.8.
- **A core was 16 slots for a large commit and 8 for a listing.** A light tenant's commits then counted as heavier than a crowd's listings, and waited 5 s. With one
  figure for both, the two floods came within a factor of two.
- **Waiting was charged as use.** When a crowd began, its members paid for their time in the second queue, some ten times more than others, and those were refused. Time now counts
  from the real start. A request that has waited 5 s starts in its tenant's own slots if they are free, so a client with one request at a time is slowed and never refused there.
- **A patience of 1 s at the cores made refusals slow,** which the old test of overload caught. All queues now have the same rules.

One failure we could not mend. A tenant that uses 85% of what each of a crowd gets is slow to recover from the crowd's start, when everything runs long and is charged so:
its commits waited up to 3.7 s. The test's light tenant then used a third; [the heavier one is back](what-the-tests-missed.md#tests-that-could-hide-a-bug). And beside a crowd, a large honest tenant's long requests get one member's share, as they must.

## Old against new

One run of each, on one 32-core machine with three nodes and the generator. "New" is `07626bc`, and "pacer" the same tree with the old queues and encoders.
The first two columns' runs waited for the host's cores (800 and 200 s in all, against under 30), so trust their refusals more than their times. A window of 8 s has
under 100 creates or posts.

    ./tallyhouse bench noisy --rate 2000 --history-every 50 --seconds 8 --warm-up 35 --seed 1 \
        --only table-flood,huge,crowd,backfills,wide-commits,wide-loads

| honest requests missed; p99 of a one-file commit, ms | pacer | new | new, `full-percent=50` | admission off |
|---|---|---|---|---|
| quiet | 0; 26 | 0; 17 | 0; 15 | 0; 19 |
| table flood | 8; 30 | 0; 67 | 0; 29 | 0; 72 |
| huge | 15; 82 | 0; 70 | 0; 89 | 0; 50 |
| crowd | 67; 25 | **236**; missed | 1; 84 | 0; 65 |
| backfills | 35; 87 | 11; 31 | 2; 20 | 1; 26 |
| wide commits | 7; 39 | 0; 31 | 0; 35 | 0; 17 |
| wide loads | 5; 22 | 0; 21 | 0; 22 | 0; 19 |
| together | 91; 39 | 78; 345 | 2; 194 | 7; 85 |
| quiet again | 7; 36 | 0; 18 | 0; 20 | 0; 19 |
| the wide commits themselves: refused of 160; p50 | 55; 1,938 | 0; 16 | 0; 15 | 0; 14 |
| tables that the flood created | 1,035 | 13,230 | 4,718 | 22,199 |

The starving is gone: the pacer refused honest listings even in the last quiet window, and its refusals of honest DDL named it as their cause. A post of one event beside the backfills had a p99
of 125 ms, against 52 in quiet. The old encoders gave 95 with admission off, so this case does not show their fault: the request memory refused most of its 32 backfills. `EncodersTest` has the case.

**The bound of 1.2 times plus 1 ms is missed,** and the pacer kept small commits faster beside a flood. A node that may be 85% busy has the tail of a busy node. At 50% the flood did little harm, but the
honest load alone is near that, so beside the crowd the large tenants' listings and creates waited 5 s. The four callers of `huge` never fill even the fewest slots; their harm is in the size of their steps.
Steering by small requests' latency is the option to try next.

Two faults showed, and were mended afterwards. Only tests show the mends; the run was not repeated.

- **Beside the crowd we were worse than no admission.** Each member's first creates pass the cores in its own slots, and 100 on a node filled the catalog's 512. A tick's commits then queued with them, and were
  refused after 100 ms. The model's honest tenant had no bursts. Long requests now have that second queue to themselves.
- **The backfills filled the request memory,** whose reserve was only for tenants that held under 512 KiB, so honest listings were refused, with admission off too. A tenant may now hold at most three times what is left; twice refused the second of two large requests that used to fit.

A burst of engines, with all three nodes and the generator on nine cores, and no waiting for the host:

    taskset -c 0-8 ./tallyhouse bench mixed --rate 200 --burst 1000 --history-every 50 --seconds 16 --warm-up 25 --seed 1

| p99 in ms; neither refused any | one-file commit | head (of 31) | load in the burst | engine's commit | create (of 13) |
|---|---|---|---|---|---|
| pacer | 92 | 347 | 722 | 627 | 190 |
| new | 50 | 65 | 63 | 124 | 117 |

## Default limits

A default rate used to bind whenever another tenant committed, which also refuses on an idle node. Removing the defaults would have been cleanest, but `usage` returns
them, and the slowdown for a backlog divides them. They now bind only a tenant that the queues have held back for a second.

## Encoders

Sixteen threads served posts in order, and a post that outgrew 16 MiB waited for the one large allowance on its thread. So backfills held every thread while one worked.
Such a task now ends, and starts again when its tenant's turn for the allowance comes. That wastes up to 16 MiB of parsing, before anything is stored; if the allowance is free, nothing.
The Parquet reader blames the file for any failure, so at first the second of two large posted files was refused as unreadable. The allowance now remembers that it ended its task.
Fair order alone would still make a small post wait for a task of seconds, so a quarter of the threads are only for tenants that have none.

A first run on a starved machine showed what that left out: a dozen backfills still computed at once, outside any queue, on a node with no core to spare. A task that
has proved long now takes a turn at the cores for each file. The same run showed that an idle tenant's head start, a tenth of a second of one core, is less than one
request on a slow machine. Making it grow with the usual request's time failed in the model: a crowd slows the node, which gives each member more credit, which slows the node.

Posts also held up to 8 of the store's slots each while they waited, so 32 backfills kept uploads waiting. They now wait with the queries.

## Reports between nodes

Every node told every other about every tenant with a connection, four times a second: by arithmetic 128,000 entries a second for each of nine nodes with 4,000 tenants.
One owner for each tenant would cut that ninefold, but needs a failover, and a way to tell all nodes of a debt. Nearly all of those tenants are nowhere near a limit, though.
A report now has those that have used a fiftieth of one, and 256 of the rest in turn, which is a sixteenth. It still grows with the number of nodes.

## Recent refusals

Sending them with the reports would cost most in an overload, when thousands of tenants are refused. So each node keeps its own, and `usage` asks the others. A plain ring would
hold only the latest flood, so repeats share an entry, and the commonest status makes room. Ids are random, since a counter would show a tenant how busy the others are.
