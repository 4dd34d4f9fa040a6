# A Flink job could not resume after create-or-replace

An independent tester (a model), on the clients, found it. A job was stopped, its table was replaced, and the job resumed from its checkpoint. It walked the head's parents to find its last commit, and the walk ended at the replacement.
So it sent its last batch again, got 400 because the table knew those files, and restarted for ever.

Giving the replacement its real parent would make a changelog with no start begin before it, with rows of other columns, and Iceberg's compatibility kit expects no parent. Instead the stand-ins that already carry writers' markers past expiry are now listed below a replacement too.
They hold no files, so a changelog passes over them. The oldest has no parent here, since an engine that checks for conflicts since the beginning requires the walk to end on none. A table without streaming writers is shown as before.

It costs one listed snapshot for each writer. `ShownHistoryTest#aStreamingWriterFindsItsLastCommitBelowAReplacementWhereAChangelogStillBegins` shows it.
