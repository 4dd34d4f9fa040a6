package io.tallyhouse.bench.torture.client;

import io.tallyhouse.bench.torture.history.Event.Sent;
import io.tallyhouse.bench.torture.history.Event.Terms;
import io.tallyhouse.bench.torture.history.History;
import io.tallyhouse.bench.torture.history.Rows;
import java.util.List;
import org.apache.iceberg.DataFile;

/** What a commit does to a table's rows if it lands. */
record Effect(Terms terms, long snapshotId, Rows added, Rows removed, List<String> removedPaths) {
    static Effect append(Subject table, List<DataFile> files, Terms terms, long snapshotId) {
        return new Effect(
                terms, snapshotId, table.rowsIn(files.stream().map(DataFile::location)), Rows.NONE, List.of());
    }

    void record(History history, Subject table, String key, String client) {
        history.add(new Sent(
                history.since(history.nowUs()),
                table.id(),
                key,
                client,
                terms,
                snapshotId,
                added,
                removed,
                removedPaths));
    }
}
