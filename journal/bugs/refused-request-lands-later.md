# A request that was refused landed later

## Who found it
Two independent testers (models), one checking a record of clients' requests and one on the clients. A review of the code (by a model)
added views and native commits.

## How it showed
A first attempt waited in a paused node. The resend, with the same key, got 400 or 409 from another node. The sender added the missing column,
or the table went quiet, and then the node woke and applied its copy. Posts were there twice, and a create-or-replace that had got 409 emptied a table of 2,589 rows.

SQL met the same flaw with no fault, because its client joins a slow attempt with a second one. One of the two got 409, the other landed, and
`CREATE OR REPLACE TABLE` proposed its files again under a new key. It then ended as failed although it had replaced the table, or landed twice.

## The cause
A table's shard kept only successes under a key. Most refusals depend on the table's state, and can cease to hold. Besides, an engine's commit that
lost five races got the shard's 409, although nothing that it required had changed.

## The fix
Every keyed request that changes a table or view ends, if it fails, in `Commits.firstAnswerOrRefuse`. For a 400 or 409 that proposes one command: return
this key's success, or else keep this refusal. It waits for a staged commit that is landing, which may be a copy. If the command's own outcome is unknown, the
answer is 429. Running out of tries is a 429 too.

- The shard does not keep the refusals that it gives to a commit, since the gateway retries those under the same key with a newer layout.
- The row is keyed by the key and the body's fingerprint. So a corrected body may reuse the key, as it could before, and Iceberg's Java client can retry
  a snapshot with a new manifest list. Only the same bytes need a new key, and the repeated refusal says so.
- It is a new kind of row, so nothing that reads a key's row can take it for a success.
- An engine's refusal is kept by the table whose UUID it asserts. The first version kept it by the name's table, and reading it over showed that a copy could
  then land once its own table had the name back.
- A post with `create=true` can be refused before there is a table, as for two time fields. Its copy would land in the table that the corrected post makes,
  so the home shard keeps that refusal.

A post without `table-uuid` is still judged anew by the next table of its name, since a replay into that table must land.

## The cost
One log entry for each keyed 400 or 409, and a row of up to 1 KB for the life of a key. A table that has ever kept a refusal reads one more row for each key. While a
shard has no leader, such a request gets 429. There is one new command and one new kind of row. Speed was not measured.

## The tests
`RefusalsTest`, `FinalAnswersIT` (for views too), `LostRacesTest` and `BatchingTest#aPostThatWasRefusedStaysRefusedAndFailsNoOtherInItsBatch`.
