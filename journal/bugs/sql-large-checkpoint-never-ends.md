# A query whose checkpoint was too large was rerun for a day

**Found by** an independent tester (a model), on what one tenant can do to the others.

**How it showed.** A SELECT over twenty views of 240 KB stayed `running`, on one worker after another, with nothing in any
log.

**Cause.** The views' texts are saved so that a rerun means the same. The log refuses a command of over 4 MiB, and the worker
took any refusal for the loss of its hold, so it let go without ending the query. A large `ALTER TABLE` or replacement would
have done the same, as only native commits kept a large body in the store.

**Fix.** Only a conflict or an unknown query means a lost hold. A checkpoint of over 3 MiB fails the query with 413, and
every kind of table commit keeps a large body in the store.

**Cost.** A new limit, on what never worked.

**Test.** `WorkerTest#aCheckpointThatCannotBeStoredEndsItsQuery` and
`SqlRerunsIT#aChangeOfDefinitionTooLargeForTheCheckpointStillHappensOnce`.
