package io.tallyhouse.torture.client;

import io.tallyhouse.torture.history.History;
import io.tallyhouse.torture.history.HistoryEvent.Sent;
import io.tallyhouse.torture.history.HistoryEvent.Terms;
import io.tallyhouse.torture.history.RowIds;
import java.util.List;
import org.apache.iceberg.DataFile;

/** What a commit does to a table's rows if it lands. */
record Effect(Terms terms, long snapshotId, RowIds added, RowIds removed, List<String> removedPaths) {
    static Effect append(TorturedTable table, List<DataFile> files, Terms terms, long snapshotId) {
        return new Effect(
                terms, snapshotId, table.rowsIn(files.stream().map(DataFile::location)), RowIds.NONE, List.of());
    }

    void record(History history, TorturedTable table, String key, String client) {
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
