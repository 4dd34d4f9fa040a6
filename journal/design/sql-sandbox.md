# SQL: the sandbox

Earlier throwaway measurements showed that DuckDB's settings block other files, but leave the allowed ones writable: `COPY TO`
overwrote an input. Inputs are shared through the cache, so that would corrupt later answers. And DuckDB is a large C++ program
that parses tenants' SQL and Parquet, so its own settings cannot be the last line.

| option | against |
|---|---|
| file modes | no help when the node runs as root, and the owner can change them |
| a copy of each input | doubles the disk traffic of a warm query |
| containers or namespaces | another program to install, and often refused inside a container |
| **Landlock and seccomp** | Linux 6.2 or later |

Both need no privilege, but apply to the calling thread, and a JVM has other threads before its `main` runs. Confining a thread
of the node and starting the child from it could leak the restrictions to threads that the JDK starts meanwhile. So a first JVM
confines itself and then executes the second. That doubles the start-up, which a spare process hides.

The first confined child aborted on opening its database. DuckDB reads its cgroup's memory limit, and does not survive seeing
the file but being refused it. `/sys/fs/cgroup` is now readable.

A statement sees hard links to its own inputs, not the cache, so it cannot list another table's files or older ones.

DuckDB's memory limit does not count everything: a query that builds long lists in a projection passes it. An address-space
limit would count the JVM's reservations too. The worker therefore reads the child's resident size and scratch space ten times a
second, and ends it. A burst can overshoot between two looks, so the child is also the kernel's first choice when memory runs out.

Cancelling ends the process too. DuckDB's interrupt would keep it warm, but only works where DuckDB checks for it.

The child knows nothing of tables; the worker writes all the SQL. That keeps Iceberg's classes out of each tenant's process, and
the logic in a JVM that is already warm.
