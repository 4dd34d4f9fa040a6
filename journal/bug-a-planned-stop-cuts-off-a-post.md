# A planned stop cuts off a post that the node has begun (open)

**Found by** an independent tester (a model), on the core, at `e174514a`.

**How it showed.** The runbook said that after SIGTERM a node finishes the requests that it has begun. A posted file of 15 MB that was being rewritten lost its connection 2 s after the signal.
A post of one event whose body was still arriving lost it at once. Without the signal both got 200. Nothing was lost or doubled, but a post without a key cannot be resent safely.

**Cause.** `Answers.drain` waits for 2 s, and counts only requests whose bodies are complete.

**Considered, and not built.**

- A longer wait. The whole stop has 20 s, in which the shards must also be handed over, and under torture's load one stop already took 11 s. A rewrite may take 30 s, so no wait that fits would keep the promise.
- Refusing the bodies that are still arriving with 429. The close that follows can reset the connection before a client that is still sending reads the reply, so it helps only some clients.
- Counting those bodies in the 2 s. It is the most promising for small posts, and is left to try.

The runbook now states the limit. That is no fix.

**Test.** `ConnectionTest#aStoppingNodeAnswersARequestThatItHasBegun` is an expected failure. It shows the arriving body; the slow rewrite has no test of its own.
