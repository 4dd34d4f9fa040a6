# A worker with a slow clock could not write

**Found by** the developers (models), when they gave the cluster one clock.

**How it showed.** It was reasoned: the catalog refuses a key that is dated over an hour ago with 410, and a worker dated its
keys by its machine.

**Cause.** The key came from Iceberg's generator, which reads the system's clock. Requests to the store were already signed
by the cluster's.

**Fix.** The key takes its time from the clock of the worker's client, which is the cluster's. `now()` in SQL stayed the
machine's [until later](now-followed-one-machines-clock.md).

**Cost.** None.

**Test.** `SqlRerunsIT#aWritesKeyIsDatedByTheClustersClock`, with a client whose clock differs from the machine's. No node
was run on a wrong clock for it.
