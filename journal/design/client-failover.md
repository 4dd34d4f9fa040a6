# Failover in the Java client

A dead node refuses connections, which is easy. A paused one accepts them and says nothing, and looks just like a node that is
working on a large request.

| option | trouble |
|---|---|
| One long timeout | every call to a hung node waits it out |
| A short timeout, then resend | a request that needs longer than the timeout is cut off and started again |
| **After a short silence, ask the next node too, and take the first answer** | two copies can be in flight at once |

We chose the last, with 0.5 s of silence, doubling. Request keys make the second copy harmless. A silent node is then passed over
until it answers a probe in the background, so no later call pays for finding out.

## What two copies broke

Creating a tenant first answered a resend with a fresh secret. With two copies in flight, the later one could replace the secret
after the caller had taken the first answer. The server now derives the secret from the request key. Requests that have no key,
and that could undo a later change (moving a tag, say), are never resent once they may have arrived.

## Unknown is sticky

After an attempt of unknown outcome, a refusal of the next proves nothing unless the server looked for the key first. It does
for 400 and 409. It may answer 401 or 429 without looking, and 404 or 410 after forgetting. So only the first two settle a commit.
The `Commit` object remembers the doubt, because a caller's own resend can meet a 429 too.

## What failed

- The first version used `HttpClient.sendAsync`, which completes its futures on the common pool. On 2 cores, callers in a
  parallel stream blocked that whole pool while waiting for replies that only it could deliver, and timed out. Each attempt is now
  a blocking send on a virtual thread.
- On 2 cores, virtual threads that wrote their first Parquet files together deadlocked. Hadoop's `JobConf` initializer locks
  every live configuration, and it and its waiters pinned both carriers. That class is now initialized alone, beforehand.
  With 32 threads on 2 carriers, 2 of 10 fresh JVMs hung before the change, and none of 50 after.
- Rows were first filtered with Iceberg's evaluator, which orders null below everything. `x < 5` then returned a null row, unless
  pruning had skipped its file: the answer depended on the file layout. The client now compares as SQL does.

## Dependencies

The S3 side needs three calls, so it takes only the AWS SDK's signer, and shares the failover above. Parquet's Java library needs
Hadoop's `Configuration`. We tried the shaded `hadoop-client-api` alone, but the writer fails without `hadoop-client-runtime`.
