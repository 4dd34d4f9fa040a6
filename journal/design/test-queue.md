# Running every test from one queue

## The problem

[The first attempt](ci-time.md) brought CI from 39 minutes to 26 on 32 cores. New tests took it back to between 36 and 41.
The run was a chain: two builds, then each module's tests after those of its dependencies, then the cluster tests six at a time in
alphabetical order, then `DiskPairsIT` and `TortureIT` alone, and the engines last. Nothing recorded what a class cost.

## Where the CPU time goes

These are single runs on a machine that other work shared. Those marked "overloaded" met a load of 150 to 350, which inflates
them: `MainPathIT` took 192 s of CPU there, and 108 s on four quieter cores.

| work | CPU seconds | elapsed seconds |
|---|---|---|
| compiling everything without checks, on four cores | 122 | 41 |
| the same with Spotless, Checkstyle and Error Prone | 453 | 143 |
| 228 unit classes, each in its own JVM, on four cores | 3,708 | 1,338 |
| `DiskPairsIT`, overloaded | 3,942 | 643 |
| `TortureIT`, overloaded | 2,051 | 573 |
| a class with one node, overloaded | from 32 | from 24 |
| a class with three nodes, overloaded | from 81, and over 700 with faults | from 63 |

We had guessed that compiling mattered. It hardly does. Most of the time goes into starting and warming nodes' JVMs.

## What we chose

A small Python runner compiles once and starts one process for each class, through JUnit's console launcher. Maven's own forks could
not do this: they belong to one module, are all the same size, and wait for the tests of other modules. A JVM for each unit class
costs about 3.5 s of CPU, or 800 s in all. In return each class has its own figures, and a crash or a leaked thread harms no other.

- **The longest suite starts first,** when its recorded CPU use and memory fit. Nothing overtakes the head of the queue, since
  light suites would otherwise keep a heavy one waiting until the end.
- **Four classes have cores of their own.** `GoneMachineIT` and `NodeDeathIT` time a recovery. `TortureIT` and `DiskPairsIT` take all that they can
  get, and had the whole machine before. Torture now has 8 cores, so its clients do less in a minute. Its own minimum of work is unchanged.
- **Each suite has a supervisor that inherits its orphans.** A process group would miss the nodes that `up` detaches, and a mark in
  the environment would miss their sandboxes, which get an empty one. The supervisor's account of CPU time then covers them all too.
- **The checks build a copy of the tree,** beside the tests, so that they rewrite no jar that a node is reading.

To see that nothing was dropped, we ran the old Maven build in JUnit's dry-run mode. It reported 302 classes, and the runner found
the same 302. The runner selects whole classes, so their methods are the same too.

## Starting a node for less

| classes from | a node's CPU seconds until it serves, three alternating runs | `MainPathIT`'s CPU seconds, in two rounds |
|---|---|---|
| the jars | 9.9, 9.8, 12.6 | 211, 143 |
| the JDK's ahead-of-time cache, trained on one start | 8.0, 8.8, 8.0 | not run, 138 |
| a class-data archive, from the classes that a test's node loaded | 7.0, 7.3, 7.2 | 149, 108 |

We expected the ahead-of-time cache to win, and the older kind of archive did. Their training differed, so this is no verdict on the
cache. But the archive can be trained on nodes that get killed, and can hold the test's own libraries as well, so we took it.
Making it takes 36 s on a busy machine, and the runner does so only for five cluster classes or more.

| also tried on `MainPathIT` | CPU seconds | outcome |
|---|---|---|
| no optimizing compiler | 119 against 211 | Rejected, although it gains the most. That compiler once gave [wrong answers](jit-fault.md), and the tests must meet it. |
| two compiler threads, with the archive | 110 against 108 | No gain. |

## What we left alone

- **Sharing clusters between Java classes.** Most classes that meet no fault already use one node, at about 30 s of CPU. About ten use three.
  Shrinking those would lose the calls between nodes, and sharing would tie classes together to save a few percent.
- **One cluster for all Python tests.** A cluster for each family of files costs about 100 s of CPU each, but keeps them off the critical path.

## Mistakes

The first runner failed three classes for running no test. Each had only tests of known bugs, which run and then report themselves as skipped.

We first left `NodeDeathIT` on the shared cores. In the overloaded run its commits resumed after 2.9 s, against a limit of 2 s. The limit stays.

The Python tests chose their ports by probing, which was safe only while one cluster started at a time. They now hold a reservation, as the Java ones do.

## The first table of costs

The unit rows come from four cores. The cluster and Python rows come from the overloaded run, which was stopped before its end.
We cut their elapsed times by 30%, because overload makes a suite seem to need fewer cores than it does. `scripts/test --record`
on an idle machine replaces them with measurements.

## The first whole runs

Beside other builds, at a load average near 200, a run took 36 minutes, and three classes that depend on prompt nodes failed: `BenchIT`, `BalancedAddressIT`
and `SparkIT`. They now have cores of their own, with their limits unchanged, and the headroom rose from 1.1 to 1.25.

On an otherwise idle machine of 32 cores, the 328 suites then took 25.5 minutes and 34,000 s of CPU, so the aim of 20 minutes is missed. That CPU alone is 17.7 minutes.
Classes with their own cores hold most of the machine for the first ten minutes, and leave part of it idle. The next gain must come from less CPU: `DiskPairsIT`
takes 4,000 s and `TortureIT` 2,300. The table of costs is still the first one, since a new table changes the schedule and needs a whole run of its own.

An independent reviewer (a model) judged `TortureIT` weaker on eight cores than on the whole machine, because its clients get less done.
