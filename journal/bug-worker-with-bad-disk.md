# A worker with a bad disk kept taking queries

Found by a review of the code (by a model).

A worker claims queries from memory, but needs its disk for every one. With a disk that failed or hung, it went on taking its share, and the queries that were submitted through its node first of all.

It now watches its `sql` directory with the same [probe](bug-bad-disk-never-out.md) as the store, and claims nothing while that has hung or failed for 2 s. The probe costs two small syncs a second.

`QueriesIT#aWorkerWhoseDiskFailsTakesNoQueries` shows it.
