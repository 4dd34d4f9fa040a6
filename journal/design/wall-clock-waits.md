# Pacing compactions without the wall clock

## The problem

[Torture's](torture.md) seed 41 stepped one node's clock and then drained it. Every copy of a replica from that node timed out,
for ever, and `status` showed nothing wrong.

[Compactions were paced](growing-rows.md#rewriting-slowly) by RocksDB's own limiter, charged for reads only, "so a flush never
waits". That was a guess, and it was wrong twice over.

- A flush reads its new file back, and those reads queue in the same limiter. Even with a right clock, a small flush beside
  a compaction took one refill period, 20 ms, where it needs 2.
- The limiter counts time on the monotonic clock, but its one sleeper waits on a condition variable until `gettimeofday` plus the
  rest of the period. All others wait for that sleeper. If the clock is set back meanwhile, they wait for the whole step.

So both flush threads hung, and with them every checkpoint, every clean stop, and the flushes of the store's index, which has no
limiter but shares the threads. On a real machine the step must be backwards, and fall within a wait; under load there nearly always is
one. Torture's library shifts `gettimeofday` and not `pthread_cond_timedwait`, so there any wait hangs while the clock is ahead. We left
the library as it is, since it finds this kind of fault sooner.

## Options

| option | |
|---|---|
| Keep flushes out of the limiter | RocksDB has no switch for it. A compaction would also still hang, and a stop waits for compactions. |
| Give the limiter another clock, or write our own | Both need C++. The Java binding only wraps the stock one. |
| A shorter refill period | It narrows the window and keeps the fault. |
| No limiter; start compactions one at a time, with rests between | Not built. A job of 128 MB would run at full speed for seconds, which is the burst that hurt commits. |
| Rest in a listener after each output file | Not built. The bursts would be 32 MB. |
| **Rest in a listener after each write to a compaction's output** | Chosen. RocksDB calls it on the compaction's own thread, with no lock held, about once a megabyte. Guava's limiter sleeps by the monotonic clock. |

The charge is now for bytes written, not read. A compaction that drops most of its input therefore runs faster than before,
but it also skips the compression that costs most.

Three databases compacting 96 MB each of random values, and a fourth flushing 100 rows at a time; two runs each on a quiet machine:

| | MiB/s written | in the busiest quarter second | a small flush, median | closing all four |
|---|---|---|---|---|
| RocksDB's limiter | 15.8, 15.8 | 20, 24 | 19.7, 19.7 ms | 57, 59 ms |
| the listener | 16.0, 16.0 | 20, 20 | 2.1, 2.9 ms | 695, 648 ms |

Closing is slower, because a compaction sleeps off its last megabyte before it sees that it is cancelled. At most three run at once, so
this does not grow with the shards. We did not repeat the benchmark at full size.

`SteppedClockTest` flushes and copies 40 times in a process whose clock is four days off. With the old limiter that program
hung after its fourth flush, when the first compaction began.

## What else in RocksDB waits for the wall clock

We read every timed wait in its source.

| wait | |
|---|---|
| The timer for periodic tasks | A step only delays the flush of its text log. Closing wakes it. |
| The deletion of files at a set rate, and waiting for compactions with a timeout | We use neither. |
| A slowed write | It also ends when compactions catch up. |
| The retry, every 5 s, after a write found the disk full | The binding has no other way to resume, but closing wakes it, and [we now open the database anew](../bugs/full-disk-retry-waited-on-the-clock.md). |

## Showing a stuck flush

Timing our own calls would miss the flushes that RocksDB starts by itself, which are all that the index has. So each look at the
metrics asks every database how many rows wait in full write buffers. If that number has neither been zero nor fallen for 30 s,
`status` says `flush stuck`. The look does not run on the disk's threads, which are the ones that hang.
