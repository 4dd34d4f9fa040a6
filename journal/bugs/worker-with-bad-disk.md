# A worker with a bad disk kept taking queries

Found by a review of the code (by a model).

A worker claims queries from memory, but needs its disk for every one. With a disk that failed or hung, it went on taking its share, and the queries that were submitted through its node first of all.

It now watches its `sql` directory with the same [probe](bad-disk-never-out.md) as the store, and claims nothing while that has hung or failed for 2 s. After 30 s it stops the queries
that it has and lets their leases end, so they are rerun elsewhere. The probe costs two small syncs a second.

`QueriesIT#aWorkerWhoseDiskFailsTakesNoQueries` and `WorkerTest#aWorkerWhoseDiskHangsGivesItsQueryUp` show it.
