package io.tallyhouse.maintenance.audit;

import io.tallyhouse.data.columns.Footers;
import io.tallyhouse.data.columns.StoredColumn;
import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;

/** Asks of each file's footer what every reader asks: whether its columns can be matched to the table's. */
record ColumnAudit(Tables tables, ObjectStore store, TableId table, Findings findings) {
    private static final int FOOTERS_AT_ONCE = 8;

    void run(List<StoredObject> files) {
        if (files.isEmpty()) {
            return;
        }
        // Read after the files were listed, so that it knows every column that they have.
        TableColumns columns = TableColumns.of(
                tables.layout(table, tables.head(TableRef.byId(table)).getDefinitionVersion()));
        files.stream()
                .gather(Gatherers.mapConcurrent(FOOTERS_AT_ONCE, file -> refusal(columns, file)))
                .flatMap(Optional::stream)
                .forEach(problem -> findings.report(problem.kind(), problem.subject(), problem.detail()));
    }

    private Optional<Problem> refusal(TableColumns columns, StoredObject file) {
        Optional<StoredColumn> stored;
        try {
            stored = Footers.columns(store, file);
        } catch (RequestException unread) {
            if (store.findIntact(List.of(file.key())).contains(Optional.of(file))) {
                throw unread;
            }
            // It has been collected meanwhile, or is damaged, which the audit of objects then reports.
            return Optional.empty();
        }
        try {
            stored.ifPresent(root -> columns.identify(root, "the file"));
            return Optional.empty();
        } catch (RequestException refused) {
            return Optional.of(new Problem(Problem.Kind.WRONG_COLUMNS, file.key(), refused.getMessage()));
        }
    }
}
