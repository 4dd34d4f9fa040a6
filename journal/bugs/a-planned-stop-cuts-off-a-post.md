# A planned stop cuts off a post that the node has begun

**Found by** an independent tester (a model), on the core, at `e174514a`.

**How it showed.** The runbook said that after SIGTERM a node finishes the requests that it has begun. A posted file of 15 MB that was being rewritten lost its connection 2 s after the signal.
A post of one event whose body was still arriving lost it at once. Without the signal both got 200. Nothing was lost or doubled, but a post without a key cannot be resent safely.

**Cause.** `Answers.drain` waits for 2 s, and counts only requests whose bodies are complete.

**Fix.** A stopping node first waits up to 5 s for the bodies that are arriving. Each such request then gets 429, which says that nothing was changed. The runbook states both limits.

**Considered, and not built.**

- A longer wait for running requests. The whole stop has 20 s, in which the shards must also be handed over, and under torture's load one stop already took 11 s. A rewrite may take 30 s, so no wait that fits would keep the promise.
- Refusing the arriving bodies at once. The close that follows can reset the connection before a client that is still sending reads the reply.

**Left open at first.** A request that ran for over 2 s more, or a body that took over 5 s more, lost its connection.

**Cost.** A stop takes up to 5 s longer while bodies arrive, and each request changes one more counter twice. Neither was timed.

**Tests.** `ConnectionTest#aStoppingNodeAnswersARequestWhoseBodyIsStillArriving` failed before the fix. `#andOneThatRunsForLong` was an expected failure.

## The last reply could still be lost

A whole run of the tests later failed `ConnectionTest#aStoppingNodeAnswersARequestWhoseBodyIsStillArriving` once, with no reply at all. A request counted as answered
once its reply was queued on the network thread. If that thread was descheduled just then, the stop reached it first, and it closed its sockets before it ran its queue.
The stop now waits for each network thread to run what is queued. With a pause of 500 ms planted in that thread, the same test failed without the fix and passed with it.

## Running requests now finish

With [one server for both ports](../design/http-server.md), a stop waits up to 15 s until every connection's request has been answered and the socket has taken the reply. That includes
the S3 port, which used to be closed at once. The whole stop now has 28 s, so that 13 remain for handing over the shards. A request that takes longer still loses its connection.
`ConnectionTest#andOneThatRunsForLong` now holds a request for 3 s into the stop, and requires its answer.
