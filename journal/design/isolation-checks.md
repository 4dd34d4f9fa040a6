# Checking isolation and parsers

## The walk

The earlier test sent the same dummy body to every route. A route that refuses it as malformed never looks at the ids
in it, so that proved little. `AccessIT` has a valid request for each route, and proves it valid: after the attacks
the owner sends it, with the least role that the reference states, and must get the expected answer.

"Learns nothing" is a comparison. The reply for the owner's id must equal that for a deleted tenant's, in status, header
names and body. "Changes nothing" compares all that the owner can list, before and after.

The walk found no leak. To see that it can, four faults were put into one build:

| fault | checks that failed |
|---|---|
| a UUID is not held to the caller's tenant | 7 |
| page tokens are not signed for a tenant | 5 |
| the store ignores that credentials are read-only | 7 |
| the sign-in form is logged | 1 |

## What reading found

| finding | fix |
|---|---|
| Iceberg builds each column's full name while it parses a schema. A 4 MB name over 10,000 fields is 40 GB, by arithmetic, before the limit on columns is checked | names and columns are counted on the JSON first |
| A name mapping is indexed by every combination of its levels' names. Ten names on ten levels, under 1 KB, are ten billion | its index's size is computed when the property is set |
| The manual's placeholder for a secret was long enough to be accepted as one | it is refused |

## Fuzzing

The fuzzers are seeded tests with an oracle, not searches for a crash. `-Dfuzz.scale=N` runs N times as many cases.

| parser | must hold |
|---|---|
| S3 signing, chunking and XML | a damaged request is refused with a 4xx, or means exactly what was signed |
| node frames and the handshake | what is parsed is what was sent; no damage admits a stranger or changes who is heard |
| log recovery | no wrong entry, and none lost unless the replica is put in doubt; a second recovery agrees with the first |

A run at 30 times the usual size found nothing to fix: 4,500 damaged logs, 90,000 handshakes, and 150,000 rounds for each
form of S3 upload. They mutate at random, with no guidance from coverage.

Messages behind the handshake are Protocol Buffers from nodes that hold the cluster's secret. Their contents are not fuzzed.
