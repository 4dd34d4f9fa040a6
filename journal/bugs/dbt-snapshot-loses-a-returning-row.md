# A dbt snapshot never took a deleted row back

**Found by** an independent tester (a model).

**How it showed.** A row was deleted from the source and came back unchanged. The snapshot never had a current version of it again.

**Cause.** dbt's id of a version is a hash of the key and `updated_at`. The new version had the closed one's id, so dbt's `MERGE` did not insert it. The strategy `check` has the same fault if it names an `updated_at`.

**Fix.** The adapter wraps dbt's staging query. A version whose time is not after the end of its key's history begins now, and gets an id of its own. The strategy `timestamp` compares with `dbt_updated_at`, since `dbt_valid_from` can now be later than a change that is still to be seen.

**What we rejected.** Inserting without a match is a smaller change. But two versions would share an id and overlap, and the record of the deletion would end before it began.

**Cost.** Each run groups the snapshot by its key once more.

**Test.** `test_dbt.py#test_a_snapshot_takes_a_deleted_row_back_and_follows_its_later_changes` has four strategies in each of the three modes of `hard_deletes`.
