# A resent write could be reported as failed although it had landed

**Found by** a review of the code (by a model).

**How it showed.** It was reasoned, and then shown with a scripted engine: a write whose reply was lost, and whose resend got
404 or 413, ended `failed` with that code, which promises that nothing changed.

**Cause.** The worker kept its own list of the refusals that say nothing about an earlier sending, and it had only 401, 403
and 410. A large commit's body is read back from the store before it is resent, and the store's refusal could pass for the
catalog's too.

**Fix.** A try that starts from a saved change reports a refusal as final only if the client's `Resend.WITH_KEY` says that it
settles earlier sendings. Any other is a 500. A first sending keeps its plain 404.

**Cost.** A write whose worker died while committing, and whose table is then dropped or renamed, may end with 500 where it
ended with 404.

**Test.** `WorkerTest#aResentWriteFailsOnlyByARefusalThatSettlesItsFirstSending`.
