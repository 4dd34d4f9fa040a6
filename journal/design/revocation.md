# Revocation

## The problem

A tenant had one secret. Replacing it ended its tokens within a minute, but storage credentials were signed and stateless,
and those of a table load lasted 25 hours. A deleted tenant could read its files for a day. The aim: revocation,
suspension and deletion reach every port within 60 s, even on a node that is cut off, and a commit pays nothing for it.

## Options

These were weighed, not measured.

| option | result |
|---|---|
| Tokens and storage credentials that last a minute | some stock clients never refresh storage credentials, and a query may run 12 hours |
| Ask the home shard on each request | a quorum read on every commit and every S3 call |
| Push revocations to all nodes | a node that is cut off hears nothing, so it needs a lease anyway |
| One cluster-wide list, leased from shard 1 | one read a node, but an outage of shard 1 then stops every tenant, and the list grows with the cluster |
| **A lease on each tenant's keyring, from its home shard** | an outage stops only the tenants at home there |

Every secret has a serial, which tokens and storage credentials carry with the home shard's number. A lease holds the live
serials and the highest ever issued. A serial above that is new, and forces a read, so a new credential works everywhere at
once. A missing one below it is revoked for good, however old the lease, and is refused on the network thread.

The cache entry of a verified token points at the lease. That removed the two cache look-ups that the earlier check made
on each commit. Renewal costs one read for each active tenant and node every 15 s: by arithmetic, 800 a second at 4,000
tenants on three nodes.

The price is that the store now depends on the catalog. A tenant whose home shard has no leader for 35 to 50 s cannot read
its files until it has one. A node cannot tell that from being cut off, so there is no way to keep the minute without it.

## What a first design missed

- A revoked admin is honoured for up to 50 s on other nodes: time enough to make itself a new credential. The state machine
  now checks the caller's serial.
- A tenant's first secret is derived from the request key, so that a resend gets the same one. For a tenant's own requests
  that would let a short key such as `k` bring a leaked secret back. Those use a random seed, kept with the first answer.
- A check at the start of an S3 request lets a slow transfer go on for hours. Each piece is checked now.
- A load's ETag let a client keep storage credentials from before a rotation. It now covers the serial.
- Pins are numbered in order, so the read role could end any pin of its tenant, and with it another's 12-hour query.

## The operator's token

It stays in each node's file, which the node reads every second. In the catalog it could be changed with one request, but
the operator is needed most when there is no quorum.

## Checked

`AccessIT` runs with a lease of 4 s. It passed once with the default too (`-Daccess.lease-seconds=50`): a node whose peers
were paused right after a revocation refused both ports 50 s later.
