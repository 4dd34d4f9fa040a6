# The client's manual left out an answer to a write beside a rename

**Found by** an independent tester (a model), on the clients, with a table that was renamed away and back every two seconds.

**How it showed.** A few Java commits failed with `INVALID`, where the manual named only `NO_SUCH_TABLE`. None of them had landed.

**Cause.** One copy of the request met the table under its other name, and that refusal is kept. A second copy came when the table had its name again. It must not land, and
a 404 would leave its outcome unknown to the client, so it gets 400. The manual of the HTTP routes said so, and the client's did not.

**Fix.** The client's manual says it too. The answer is unchanged, since it is definite, and since the table does exist under that name by then.

**Test.** None was added. The cause was found by reading `Committer.settle` and `RequestKeys.firstAnswer`.
