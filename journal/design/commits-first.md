# Commits first, at a tick and beside a burst of engines

## The problem

With 5,000 writes a second and 9,000 engines at once, a commit's p99 was 71 to 131 ms against a target of 15. [The table of where the time went](where-the-time-goes.md#release-060-inside-a-tick-and-a-burst) shows threads waiting for cores while other cores idle.

## Method

We had 14 cores of a machine whose other 18 were full. Three nodes had four each, and shared two with the generator. Whole runs differ too much there, so a throwaway patch let seven variants take turns, a second each, and a script changed threads' priorities in step.
To get several bursts from one run, the generator sent one every 20 s, and had a third of its usual tables:

    ./tallyhouse bench mixed --steady --engines-together --history-every 50 --stagger 4 --warm-up 10 --rate 1800 --seconds 140

The first run had 1,700 writes a second, and lost 0.30 cores to the host. The second had 1,900, and somebody's tests ran on half of its cores, so we use it only for its order. The third is the command above, and lost 0.25.
Every run passed its check. A variant had 13 to 19 calm seconds in a run, but only 1 to 10 in a burst, so **the figures for bursts are weak.**

## What a commit at a tick waits for

These are the third run's p50 and p99 in ms, for the first 200 ms of calm seconds.

| | at the client | in the node | queued at the leader | replicating | one sync | applying |
|---|---|---|---|---|---|---|
| as 0.6.0, but for the scheduler's lock | 17.1; 76 | 7.3; 41 | 0.5; 9 | 2.5; 17 | 0.4; 3 | 0.4; 13 |
| uploads paced | 6.4; 31 | 4.4; 24 | 0.4; 6 | 2.1; 14 | 0.3; 2 | 0.3; 5 |
| and at nice 5 | 4.2; 23 | 3.2; 18 | 0.4; 4 | 1.7; 10 | 0.3; 2 | 0.3; 4 |

No step is to blame, and the disk least. A tick let 96 uploads begin on each node, they came back as one wave of commits, and the wave queued on every thread that it passed, the sockets' and the generator's too.
The rule that was meant to slow uploads acted only once commits had piled up. It also let any tenant with nothing under way pass, and at a tick that is most of them.

## The variants

A cell has the median of the variant's seconds' p99 for a commit, and then the p99 of all its whole writes, in ms.

| variant | first run, calm | burst | third run, calm | burst |
|---|---|---|---|---|
| as 0.6.0, but for the scheduler's lock | 43; 111 | 62; 155 | 56; 175 | 102; 182 |
| **16 uploads at a time** | | | 21; 159 | 20; 111 |
| that, and a slice overruns after 10 ms on a crowded node | | | 26; 173 | 42; 291 |
| the last, and long work never stands back | | | 23; 315 | 49; 296 |
| the same overrun, and uploads' threads at nice 5 | | | 13; 304 | 13; 371 |
| that, and compilers, RocksDB and children at nice 7 | | | 14; 210 | 21; 347 |
| the same overrun, and **the commit's threads at nice -7** | | | **14; 213** | **19; 417** |
| 48 uploads, or 16 beside 16 commits, with an overrun of 20 ms | 41; 183 | 45; 174 | | |
| 24, or 8 beside 8 commits | 28; 124 | 65; 270 | | |
| 48, and uploads' threads at nice 5 | 29; 149 | 33; 183 | | |
| 48, and compilers, RocksDB and children at nice 10 | 36; 91 | 47; 152 | | |
| 48, and all those, long work and the collector on two of a node's six cores | 44; 122 | 43; 131 | | |
| 48, and long work at the usual priority | 45; 101 | 94; 460 | | |

The second run also had 12 and 5 uploads at a time, and a number that followed the commits' latency. Five let the queue last until the next tick. The feedback wandered between 6 and 115, since its idea of a calm commit rose with the noise.

## What we chose

- **Uploads are paced whenever the node has other requests.** A sixth of the window may be under way, or 1.5 times the recent mean if that is more, so steady traffic never queues. From 0.25 to 0.75 s of a queue, that widens to the whole window. By itself it cut the p99 by 2.6 times, and the whole write's not at all.
- **The API's loops, Raft, its log and the leaders' appliers run at nice -5,** where the process may do that. At -7 that cut the p99 by about two times more. A node without the privilege keeps the usual priority. [We first lowered the uploads instead.](#lowering-the-uploads-was-a-mistake)
- **A paced queue is not congestion, and neither is one pause.** Congestion used to end the pacing, and long work's standing back, just when a tick was long. Standing back now depends only on its own budget, of 0.16 s at a time and half of all time. It is that short since a paced tick lasts longer: with no standing back at all, commits were hardly slower, and a burst drained about a third faster.
- **Refusals need a queue that has been long for a second.** One that had merely not emptied was enough, so a tick that met the last one's tail was refused beside idle cores. It must also hold half a second of work, and not a tenth: a refusal costs its client a second, and light tenants pass the queue anyway.

- **A tenant whose commits wait at the door has one upload under way.** On fresh and overloaded nodes commits waited over a second, while their own tenant's uploads made more of them. Holding everyone's uploads would let a flood of commits starve other tenants.

Only unit tests show the last three, since our ticks were too short to congest a node.

## Lowering the uploads was a mistake

We first gave the S3 port's loops and the store's relay and writer nice 5, since that needs no privilege. The one run on 32 cores with it, on a slow host, had a whole write's p99 of 8.2 s, and a third of its engines failed.
We had tried it only on cores with room to spare. So we overloaded ours, at 2,500 writes a second and with other work on them, and let variants take turns of 3 s, about 21 s each. The host took 0.03 cores.

| | writes acknowledged a second | commit, p50 |
|---|---|---|
| no pacing, and the usual priorities | 2,174 | 166 ms |
| pacing | 2,211 | 125 ms |
| pacing, and uploads at nice 5 | 1,389 | 58 ms |
| **pacing, and commits at nice -5** | **2,419** | **56 ms** |
| pacing, and both | 1,546 | 31 ms |

On full cores the lowered threads lose to the compilers, the collector and RocksDB too, and no commit comes without its upload. That cost over a third of the throughput. Pacing costs none, since it ends once a queue has lasted.

## Wrong guesses

- We expected much from the rule for overruns. On crowded cores a slice of 1 ms lasts over 2 ms, so the pool starts ever more of them: 11 low threads waited for a core in a burst. A longer limit gained nothing, and we left it.
- We thought of dropping the low priority, since two safepoints waited 179 and 246 ms for a thread, presumably a starved one. Without it, bursts were twice as bad.
- We did not lower the compilers. It gained nothing more, and a fresh node needs them.
- Reads copy the rows that are not yet stored, under the applier's lock. That is at most about 96 rows. In 35 s of a profile, appliers waited 65 ms in all for that lock to store rows, and 14 ms at the longest, so we left it.
- We expected a fourth place for long work to shorten the burst. In [one run](where-the-time-goes.md#after-pacing-uploads-and-raising-commits) long work got fewer cores with it, and 15% of the engines failed. Its host was slower, so that proves no harm, but we did not keep it.

## Noisy neighbours

    ./tallyhouse bench noisy --only table-flood,huge,crowd,retry-storm,connections,backfills --rate 700 --history-every 400 --seconds 10 --warm-up 40

This is one run on 14 cores, with pacing, and while uploads were still lowered. No honest request was refused. A commit's p99 was 19 ms in the first quiet window and 11 in the last.
It was 12 beside the storm of retries, 13 beside 10,000 connections, 15 beside the flood of tables, 18 beside backfills, 28 beside huge commits, 56 beside the crowd, and 37 beside all. **The bound of 1.2 times plus 1 ms is missed.**
The crowd's 1,000 creates and drops a second raised the appliers from 0.25 to 0.94 cores and the transport from 0.15 to 0.85. Those threads do not know that the work is long, and the least width of long work admits that much.

## A write's CPU

It is unchanged. We charged each sample of a 35 s profile to the innermost method of our own. The largest were sends to peers with 3.9%, the log's sync with 3.0%, replies to clients with 2.3%, and RocksDB's `get` with 1.8%. All but the last are system calls.
The optimizing compiler had 5.7%, and the event loops' own waits and reads 10%. Reaching 3.0 ms needs a quarter off, so it needs fewer wake-ups and syncs, and no local fix will do.

## The scheduler's lock

Network threads and appliers took the scheduler's lock to hand it work, and carriers of low priority took it after every slice. Now every change is posted to a queue without locks, and whichever carrier finds the scheduler free makes them. The poster only wakes a carrier, and never starts a thread.
We did not time this by itself. Afterwards, a profile of waits over 1 ms showed none on the scheduler. The longest that remained on a network thread was 107 ms, for the store's `Acceptor`.

Letting the poster make the changes if the queue is free would save a wake-up, but a tick or a start looks at every waiting line, which takes milliseconds in a burst. A thread that owns the queue would cost two wake-ups for each slice. We built neither.

## Readers beside their tenant's engines

A line for each credential would give a tenant as many shares as it has credentials. So a node finds, by a running majority vote, the credential that sends most of a tenant's loads. While that one leads clearly, the others' loads take the readers' line.
Engines that each have their own credential have no leader, and stay out of it. Only a unit test shows this.
