# The S3 front

## Credentials

30,000 busy tables each hold credentials, and any node must accept them at once, so a table of credentials would be a
replicated write per table load. Instead the session token states the grant, and one HMAC-SHA-512 of it gives both the key id
and the secret. The cost is that single credentials cannot be revoked.

Signature Version 4 derives a signing key with four HMACs before it signs with a fifth. Derived keys are cached by token and
day, and only for tokens that we issued, so a stranger cannot fill the cache.

## Verifying without buffering

A signed chunk can be of any size, so holding one until its signature is checked would give the client control of our
memory. Bytes are passed to the store unverified, and the stream throws at its end instead of finishing. The store's contract
makes that safe: an object exists only if its stream ended normally.

## A thread for each connection

This later became a thread for each request, and [none for a small upload](upload-messages.md#no-thread-for-a-small-upload).

Netty parses HTTP and queues the pieces; one virtual thread a connection does the rest in blocking code. Back-pressure is
then a queue's weight, and pipelining needs no code. A plain read timeout was not enough for slow clients, because one byte
resets it, and a deadline would kill an honest upload of many gigabytes. Each request has a store of patience instead: waiting
uses it up, each KiB earns a second back, and time spent in the store is not counted.

Each request's memory is bounded, but 16,384 connections that each send a 4 MiB document would still exhaust the heap. So
requests are admitted by estimated bytes. A fixed share for each tenant would be tiny with 4,000 of them, or useless against
three offenders; the rule is the one that switches use for shared buffers: a tenant may hold as much as is still free.

## Cost

A throwaway program replayed signed 5 KB requests on 32 connections, against a store that discards its input. These are
single runs of 4 s after a warm-up, on a 32-core machine that was busy with other builds.

| | requests a second | server CPU each |
|---|---|---|
| PUT, SHA-256 in a header | 97,000 | 129 µs |
| PUT, signed chunks and a CRC32 trailer | 91,000 | 150 µs |
| GET | 91,000 | 125 µs |

That is nine times the peak load's uploads, so nothing was tuned. On one core, CRC32 ran at 48 GB/s, SHA-256 at 1.6, our
table-driven CRC64NVME at 1.5 and MD5 at 0.7.

## The ETag

MD5 is the slowest of those, so at first an ETag was the write id, with the suffix `-1` that marks a multipart upload. We assumed that every client
skips its check on seeing that. AWS SDK 2.29 does not: after each PutObject it hex-decodes the ETag, and throws. Iceberg 1.8 and 1.9 ship that
SDK, and our tests had only a later one, which checks a CRC instead.

| option | against |
|---|---|
| no ETag in the reply, or a header that claims encryption, which turns the check off | false, and other clients need the tag |
| the MD5 in the PUT's reply only | `If-Match` with that tag would fail |
| the store hashes every object | compaction, ingest and parts would pay for a value that nobody checks |
| **the front hashes a single PUT, and the store keeps the 16 bytes** | 18 more bytes in each such object's row |

Objects with no MD5 keep the old form, which that SDK reads without complaint. A PUT that resends the bytes of such an object is answered with their MD5 all the same.

The cost was measured on a machine with a load average near 40. UploadPart takes the same path without the MD5, so the two alternated, from boto3 to three nodes on three cores:

| size | MD5 alone | UploadPart, median and least | PutObject |
|---|---|---|---|
| 5 KB, 1,500 times | 9 µs | 7.96 ms, 5.81 ms | 8.06 ms, 5.88 ms |
| 32 MiB, 14 times | 59 ms, at 1.8 ms a MiB | 280 ms, 224 ms | 317 ms, 279 ms |

At the peak load's 10,000 small uploads a second that is a tenth of a core. A large single PUT is 13 to 25% slower, since the digest runs on the thread that
reads the body. MD5 cannot be split, but it could run beside the other checksums on a second thread. That was not tried: stock clients send large files in parts.
