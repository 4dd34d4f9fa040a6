# A replica gave up damaged rows before it had others

**Found by** a review of the code and of [torture.md](../design/torture.md) (by a model). Torture's seed 6 had shown unknown damage meeting a second fault.

**How it showed.** A and B hold commands that C missed, and A dies. One bad block in B's rows, which no request reads, made B set its rows aside, forget its log
and come back as a new member. The shard stopped, and a rebuild could only go on from C. On a cluster of one, the same block took the whole shard.
A sector that gave an I/O error was the opposite: it was never mended, and ended that day's check. And a group counted as healthy before its rows had been
checked, so an operator could take a second node down beside damage that was seconds from being found.

**Cause.** The only cure for damage was that for a lost disk, which is safe only while the other two are whole.

**Fix.** Damage now costs a replica nothing until it has something better (`Mending`). It keeps its rows, log and votes, serves what it can read, and hands over the
lead if a sound replica is ready. Meanwhile it copies any peer's rows that its own log continues, however far behind that peer is, and replays the log on them.
The old rows become `rows.damaged` only after the copy has passed its checksums. Because this destroys nothing, a read error can be treated in the same way, and a
missing file that proves harmless only costs a second check.

Rows that cannot be opened keep their replica silent while it looks for such a peer. It gives up its member only when peers answer and none has rows that its log
reaches. The log is then of no use, and a silent member would hold up a rebuild. Answering as a lost disk while keeping the log was considered and dropped: the survivor
of a pair relies on a lost member never returning.

A group is healthy only once each voter has checked its rows since its node started, and has found them sound.

**Two smaller faults** were in the same code. A stop waited for the check of a whole group, which now goes file by file and gives way between files. Any I/O error while
lending a copy reopened the rows, and now only a failed flush does.

**Cost.** After a restart, `status` passes and leaders return only when the rows have been read, at about 100 MiB a second. A mended group needs room for a second copy
of its rows, as before. Speed was not measured.

**Tests.** In `BadDiskTest`: `aDamagedReplicaKeepsTheCommandsThatOnlyItHas`, `theOnlyReplicaKeepsItsDamagedRowsAndServesTheRest`, `rowsThatGiveReadErrorsAreMended` and
`aGroupIsNotHealthyBeforeUnreadDamageIsMended`. `RowsTest#aCheckGivesWayToAStop` covers the stop. `BadDiskTest#aCheckpointThatFailsLeavesHealthyRowsOpen` covers the reopening.
