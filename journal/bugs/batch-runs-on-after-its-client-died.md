# A batch ran on after its client had died

**Found by** an independent tester (a model).

**How it showed.** A client sent a slow `DELETE` and 500 inserts, and was killed. They went on landing.

**Cause.** The port stops reading once 16 KiB wait, and the close waits behind the rest.

**Fix.** While reading has stopped, the port repeats a setting to the client up to five times a second. A write to a dead client fails, which closes
the connection.

**Cost.** A short statement can still land in the half second that this takes.

**Test.** `PostgresTransactionsIT#aClientThatLeavesBehindALongBatchIsNoticed`.
