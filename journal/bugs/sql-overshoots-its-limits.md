# A SQL process could overshoot its limits between two checks

**Found by** the developers (models), when they built the sandbox.

**How it showed.** It was reasoned: the worker looks ten times a second, and a process can take gigabytes in that time.

**Cause.** An address-space limit had been ruled out because it counts the JVM's reservations. `RLIMIT_DATA` does not.

**Fix.** The kernel now refuses writable memory beyond twice the watched limit and 512 MiB. It cannot be the watched limit
itself, since it counts what is mapped and never touched.

At first the limit was set and 2.4 GB were still granted in the confined process, though plain DuckDB was refused. It held
once the process could read `/proc/sys/vm/overcommit_memory`. Our reading is that the allocator otherwise maps over its own
reservations, which the kernel does not count as growth.

`RLIMIT_FSIZE` now holds each file to `sql.disk-bytes`. That is only part of a fix: the sum of the files is still only watched, apart from DuckDB's own
limit on spills, and a partitioned write has thousands. A quota or a file system of its own needs privileges, and one in memory would trade the disk
for something scarcer. What can be written between two looks is small beside `sql.reserved-bytes`.

**Cost.** A statement that maps far more than it touches fails sooner.

**Test.** `LockdownTest#theKernelRefusesABurstOfMemoryThatNobodyIsWatching`.
`#theKernelRefusesABurstOfWritesThatNobodyIsWatching` has one file, and `#theKernelRefusesABurstOfWritesToManyFiles` is expected to fail.

**A second look at the sum of the files** found no fix without privileges. No resource limit counts bytes across files, and a limit on open files does not count closed ones.
Dividing `RLIMIT_FSIZE` by the number of files would refuse one large file that is within the limit. Stopping the process at each write, to count it, would put the worker on the path of every spill.
