# A wrong answer from the JIT compiler

## How we knew

The worker's property test of random histories, which is seeded and runs on one thread, failed in about half of its
runs, and always from the 51st seed on. A listing came back empty, or read rows of another kind. The same seed passed
when run alone. That pattern, a deterministic test that fails only once it is warm, pointed away from our logic.

With `-Xbatch`, which makes compilation repeatable, it failed 8 times of 8 on Temurin 25.0.3, under G1 and ZGC alike.

| with `-Xbatch` and | result |
|---|---|
| `-XX:-DoEscapeAnalysis`, or `-XX:-EliminateAllocations` | passes |
| `-XX:EliminateAllocationArraySizeLimit=0` | passes |
| `Key::bytes` or `Key::after` not inlined | passes |
| `-XX:-MergeStores` | fails |

The first compiler alone (`-XX:TieredStopAtLevel=1`) also passes. `Key` built a row's key in a 48-byte array through
`ByteBuffer.putLong`, and copied it twice to get the end of a range. So the optimizing compiler, when it replaces that
array by scalars, appears to lose the wide writes. The same idiom bounds the erasing of a dropped table's rows.

## What we did

- Every JVM of ours runs with `-XX:EliminateAllocationArraySizeLimit=0`, the narrowest flag that removes the
  optimization. Objects are still scalar-replaced; only arrays are not.
- `Key` no longer writes through `ByteBuffer`. That alone also made the test pass, but so did adding a print
  statement, so we do not count on it.

A 20-line program with the same idiom does not reproduce it, so we have no report for the JDK yet, and no proof of the
cause beyond the table.

## The flag is the only protection

We were right not to count on the new `Key`. With it, `RandomHistoriesTest` under `-Xbatch` still failed 9 of its 60 cases
unless the flag was set. Yet nothing checked the flag: a node started by a plain `java` command, or with a later option
that overrode it, would have served wrong rows once it was warm.

A node now asks the JVM for the value in force, and refuses to start unless it is 0. Searching the command line would miss an
override, and options from a file or the environment. A node cannot set the flag itself, since it is fixed once the JVM runs.
There is no exception for a JVM that has only its first compiler, as one rule is easier to trust.

The launcher, and so the systemd unit, and every local cluster read the flag from `jvm.options`. The JVMs that a node starts get it
from `ChildJvm`. The check found one place without it, a test that ran `node` by a plain `java` command.

## The lesson

The whole-cluster tests ran their nodes with the first compiler only, to start faster, and so could never have seen
this. Long fault runs and benchmarks, which check every answer, use the production flags.
