# An import that was resumed late failed, or doubled its rows

**Found by** an independent tester (a model).

**How it showed.** Once its key was forgotten, a resumed import failed, or with `--again` left 6 rows for 3.

**Cause.** `--again` gave up a commit whose outcome was unknown.

**Fix.** The log notes the head before the commit, and a late run searches the snapshots since then for its files. If some have expired, it adds nothing and names the way out.

**Cost.** One more request for each import, and one more field in its log. Not timed.

**Test.** `test_files_transfer.py#test_again_does_not_repeat_a_commit_whose_key_is_forgotten`.
