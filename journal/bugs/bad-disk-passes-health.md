# A replaced node with a bad disk passed its health check

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A disk failed or hung, and the operator replaced its node. `/health` there went from 429 to 200, while every request through it got 429.

**Cause.** A node acts on no map that it has not saved, so it never learnt of its removal. Its former partners fell silent, and with them the only reason for which it had failed the check.

**Fix.** A node fails the check once a newer map has gone unsaved for 2 s, whether the write fails or hangs. That holds for every role, and for a drain as for a removal. `status` shows it as `disk failing`.

The first attempt timed only the write of the map. The tester's script still failed, because the write of the directory's identity comes first.

The process does not end by itself. An exit writes to the same disk, and the manual now says to end it.

**Cost.** None known.

**Test.** `MapKeeperTest#itSaysSoForAsLongAsItCannotSaveANewerMap`.
