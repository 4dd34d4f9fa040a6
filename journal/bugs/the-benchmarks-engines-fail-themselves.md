# Engines fail in a burst, with conflicts or with no reply

**Found by** the developers' own benchmark, `bench mixed`.

**How it showed.** On nine servers, 157 engines' appends got 409 on tables that nobody else wrote, and 62 got no reply.

**Causes.** The first is in the generator.

- It gives each table an append every 10 s, whether or not the last has ended. Once an append takes longer, two of them load the same snapshot, and one must lose.
  On ten cores, `bench mixed --rate 1200 --history-every 400 --seconds 20 --warm-up 5` had 17, 0, 5, 163, 0 and 60 such conflicts in six runs. The run with most had a median append of 13 s.
- It hung up after 30 s of silence, but a node may queue a long request for 60 s. We have this from the code alone, since no request of our runs waited that long.

**Fix.** An append waits for its table's previous one, and that wait counts in its time. Six more runs had no conflict, but their appends were mostly quicker too, so they prove little.
A node also [no longer runs](posts-wait-with-no-deadline.md) a queued request whose client has left.

**Undone.** We also let engines and readers wait 90 s for a reply. A reviewer (a model) put that back to 30 s, since it only made a wait of a minute count as a success.

**Left.** A load can still wait that long in a large burst, and the benchmark counts it as missed. A tenant whose engines have queued for 30 s still gets 429 for further ones, as the manual says.

**Test.** None shows either cause, since both need a saturated cluster. `MixedBenchIT` runs the changed generator.
