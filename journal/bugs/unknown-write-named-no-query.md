# A write of unknown outcome named no query, and landed later

**Found by** an independent tester (a model).

**How it showed.** With two of three nodes paused, an `INSERT` with a `statement_timeout` of 5 s failed after 30 s with 40003 and no id. It landed once they returned.

**Cause.** The gateway drew a query's id at random, so a port whose submission got no answer could neither name nor cancel it.

**Fix.** The id follows from the request key (`QueryIds`), if that key's date is about right. The port names it in the error, and keeps trying to cancel it for five minutes.

**What is left.** The cancel races with the worker, so the write can still land, as 40003 says. The port still waits 30 s for the submission's answer, whatever the timeout. Giving up sooner would turn more outcomes into unknown ones.

**Cost.** One hash for each submission.

**Test.** `PostgresPortIT#aQuerysIdFollowsFromItsRequestKey`, and `NamedSubmissionsTest` for the error and the cancel.
