package io.tallyhouse.torture.client;

import io.tallyhouse.client.Commit;
import io.tallyhouse.torture.history.HistoryEvent.Mended;
import io.tallyhouse.torture.history.HistoryEvent.Terms;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.iceberg.DataFile;

/**
 * Has a commit refused, and then removes the cause while copies of it are still about. It must be its table's only
 * writer.
 */
record Twin(Caller caller, TorturedTable table) {
    void run() {
        if (caller.random().nextBoolean()) {
            commitAheadOfItsFile();
        } else {
            commitAheadOfItsBase();
        }
    }

    private void commitAheadOfItsFile() {
        int row = table.newRow();
        refuseThenMend(
                SentChange.append(caller, table, List.of(table.describeFileOf(row))),
                () -> Patient.get(() -> table.uploadFileOf(row)));
    }

    private void commitAheadOfItsBase() {
        List<DataFile> files = List.of(table.uploadRow());
        long base = caller.insist(() -> caller.get(table.route("/head"))).snapshotId() + 1;
        refuseThenMend(
                SentChange.commit(
                        caller,
                        table,
                        Commit.append(files).onBase(base),
                        Effect.append(table, files, Terms.BASE, base)),
                () -> SentChange.append(caller, table, List.of(Patient.get(table::uploadRow)))
                        .settle(caller));
    }

    /** The first copy waits in its node if a fault holds that. The last stands for one that waited longer still. */
    private void refuseThenMend(SentChange change, Runnable mend) {
        List<Caller> loyal = caller.oneForEachNode();
        Caller first = loyal.get(caller.random().nextInt(loyal.size()));
        try (ExecutorService thread = Executors.newVirtualThreadPerTaskExecutor()) {
            var _ = thread.submit(() -> change.attempt(first));
            AttemptReply refusal = change.settle(caller);
            mend.run();
            AttemptReply late = change.settle(caller);
            if (!refusal.isSuccess()) {
                caller.history().add(new Mended(refusal.span().through(late.span()), change.recordedKey()));
            }
        }
    }
}
