# The archive

## One launcher

A second launcher for the archive would have repeated the JVM's options, one of which works around [a fault that loses
writes](jit-fault.md). So the archive holds the clone's own script, which looks for `pom.xml` to know whether to build.

A single merged jar was not tried: it would need rules for merging service files, and would be a different class path from
the one that the tests ran. The archive has the same jars, numbered to keep their order. It is 289 MB.

Unpacked and run as `nobody`, with an empty environment and no Maven on the path, `tallyhouse demo` passed in 35 s. The
test in CI is shorter: one node from the example configuration, a query, and a SIGTERM.

The unit is checked by `systemd-analyze verify`, and has not been run under systemd.

## Stale generated sources

After a pull that removed a message, the build failed on the Java that had been generated from it. Always cleaning would
pull the jars from under a test run that calls the launcher. Comparing file times has the same flaw more rarely, and covers
only this one cause. So a build that fails is run once more from clean. A real error takes two builds to report.

## A check that could not fail

The first test of the alert rules gave its series no `interval`. With promtool 2.42 no alert then fired, so "a healthy node
raises none" passed for the wrong reason. The opposite case, which expects all ten, showed it. Another test holds the rules'
metric names to a real node's.
