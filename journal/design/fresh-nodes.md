# A fresh node

## The problem

A cluster took 11 s to start, and its first ten seconds of load had a p99 of 60 to 100 ms on 32 cores. The first posted file that needed a child JVM waited 2.7 to 5 s for it, which broke the bound of 1 s in a rolling upgrade.

A profile of one start, 14 s of CPU, had no single culprit. The compilers took 5.2 s. The main thread took 4.0 s, of which the largest parts were the command line's model (0.5), logging (0.4) and the ports for SQL (0.35).
A new cluster also waits about 2.5 s for other members to call.

## The ahead-of-time cache

JDK 25 can save a run's linked classes and its methods' profiles, but no compiled code. We trained one node of three on 25 s of the mixed load.
Each row is one run of three nodes on 10 cores, at 500 writes a second, with 1 s of warm-up after the tables were made. The host took about half a core. A fresh cluster needs about 8 cores for that load, so these runs are near saturation, and their p99 is noisy.

| | `up`, s | the nodes' CPU until then, s | p50 and p99 in the first 10 s, ms | in the next 10 s | all CPU, s |
|---|---|---|---|---|---|
| no cache | 11.6 | 42 | 80, 401 | 43, 270 | 309 |
| cache | 9.6 | 31 | 32, 349 | 17, 112 | 282 |
| **cache, with no delay for lukewarm methods** | **9.2** | **27** | **38, 502** | **11, 97** | **274** |
| cache and `AOTCompileEagerly` | 9.1 | 27 | 39, 258 | 18, 148 | 276 |
| both of those, and `SkipTier2IfPossible` | 8.4 | 25 | 49, 393 | 14, 97 | 283 |
| cache, and about a third of the usual inlining | 9.7 | 31 | 54, 435 | 18, 105 | 286 |

The cache takes a fifth off the start, and halves the median at first. **It does not mend the first ten seconds' p99.** The five rows with a cache do not differ by more than the noise.
We turned the delay off because the JDK otherwise makes a method that was lukewarm in training wait 100 times longer, and real loads are not the training's.

We had expected eager compilation to warm an idle node. It compiles a method only once its classes are initialized, which for the write path is when the first write comes.

## Who makes the cache

| option | verdict |
|---|---|
| Every build | It adds over a minute and several cores to each. |
| The release archive | A cache fits only the JDK build that made it. |
| In the background at a first start | It would compete with that start, and with whatever is being measured. |
| **`tallyhouse train`, as a step of installing** | The launcher uses the cache of this build and this JDK if there is one. |

Test runs keep their [archive of classes](test-queue.md#starting-a-node-for-less), which is cheaper to make. The node's cache took `tallyhouse --version` only from 1.65 s to 1.3, so the command line does not use it.

## The child for posted files

A node now decodes a file of its own while it joins the cluster, and opens its ports when that is done, or 30 s after it began. Sharing compaction's child would have saved a JVM, but a post would then wait behind merges.
So that test runs get no dearer, they now archive these children's classes too. A child's start and first file took 2.5, 3.0 and 2.7 s of CPU without the archive, and 1.3, 1.2 and 1.2 with it, alternately on an overloaded machine.

The upgrade test times that writer again. On 10 quiet cores its longest wait was 0.24 s, and any writer's 0.52 s. At a load average of over 150 the test failed, with one wait of 1.2 s, for a file that was posted
half a second after a restarted node had opened its ports. The limit on the rehearsal was then 5 s, and the log's times suggest that it had run out, so we raised it. We did not repeat that run.

## What stands in the way

The compilers need about 20 s of CPU in every 10 s of a fresh cluster's load, with or without the cache, and the code that waits for them costs twice what it will later. Only running the load beforehand would remove that.
We did not build such a warm-up, nor make a node wait for one before it leads. By the table it would take over 90 s of CPU for each node, at each start, against a throwaway catalog in the same JVM.
A JDK that caches compiled code would do it for nothing.

## The node that goes back

Once the writer of decoded files was timed again, the rolling upgrade's test failed in one whole run of two. One post waited 2.0 s, just after a node had gone back to 0.5.0, and the next longest of 5,702 writes took 0.38 s.
That release starts its child only when a file needs it. A client that resent a posted file after 500 ms might hide the wait. The wait comes only if that node gets the table's posts before it is rolled forward again.
We infer the cause from the phase and the length, since no log says when a child started. For a while the test allowed that one wait.
The client now [sends a small posted file to one other node after 500 ms](a-dead-node.md#the-client), and the test again allows no wait of over 1 s.

## Full load from the first second

    tallyhouse bench mixed --history-every 2000 --warm-up 1 --rate 1300 --seconds 15

Each row is one run on 14 cores of a busy machine. That load is more than these cores carry while they are cold. A cell has the commits' p50 and p99 in ms.

| | cores stolen | writes refused | first 5 s | second 5 s | third 5 s |
|---|---|---|---|---|---|
| 0.6.0 | 0.88 | 1,670 | 611; missed | 349; missed | 125; missed |
| with [paced uploads](commits-first.md) | 0.30 | 868 | 166; missed | 63; missed | 26; 187 |

The nodes' own threads took about 5 ms a write, and the compilers 2.3 to 3.5 cores more. In a third run each node had other options. The usual ones, less inlining, and the first compiler alone used 11, 12 and 12 s of CPU in the first 5 s, beside 5.0, 3.9 and 1.1 s for compiling.
So cold code is not much dearer than the first compiler's best, and the second compiler's own work is most of what a fresh node has in excess. We tried it at nice 10, in turns of a second, in two runs at 1,200 a second. The commits' p99 was 713 and 587 ms with that, and 719 and 922 without, but its typical second was worse. We left it.

A start of three nodes on seven cores took each 18 s of CPU, and its two children 5 more. The compilers had 42% of the samples, the main thread 18% with no part over 2%, and the rehearsal of a posted file 7%.
We found nothing large to remove, and **the start is no cheaper than it was.**
