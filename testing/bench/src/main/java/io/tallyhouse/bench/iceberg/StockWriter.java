package io.tallyhouse.bench.iceberg;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tallyhouse.bench.data.EventFile;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.io.CloseableIterable;

/** Appends one Parquet file a commit with Iceberg's own client. */
final class StockWriter implements TableAppender {
    private static final int SNAPSHOTS_PER_REQUEST = 100;

    private final Table table;
    private final Set<String> acknowledged = new HashSet<>();
    private final Set<String> inDoubt = new HashSet<>();
    private int serial;

    StockWriter(Table table) {
        this.table = table;
    }

    Table table() {
        return table;
    }

    /** One append, and then copies of its snapshot, since a thousand real commits a table would take minutes. */
    void fillHistory(int snapshots) {
        DataFile file = upload();
        Snapshot last = table.newAppend().appendFile(file).apply();
        for (int filled = 0; filled < snapshots; ) {
            TableMetadata base = TableAppender.metadata(table);
            TableMetadata.Builder next = TableMetadata.buildFrom(base);
            do {
                next.setBranchSnapshot(last, SnapshotRef.MAIN_BRANCH);
                last = Successors.of(last);
            } while (++filled % SNAPSHOTS_PER_REQUEST != 0 && filled < snapshots);
            ((HasTableOperations) table).operations().commit(base, next.build());
        }
        acknowledged.add(file.location());
    }

    @Override
    public Runnable prepare() {
        DataFile file = upload();
        return () -> {
            try {
                table.newAppend().appendFile(file).commit();
                acknowledged.add(file.location());
            } catch (CommitStateUnknownException unknown) {
                inDoubt.add(file.location());
                throw unknown;
            }
        };
    }

    @Override
    public List<String> problems(Table loaded) {
        Multiset<String> found = HashMultiset.create();
        try (CloseableIterable<FileScanTask> tasks = loaded.newScan().planFiles()) {
            tasks.forEach(task -> found.add(task.file().location()));
        } catch (IOException failed) {
            throw new UncheckedIOException(failed);
        }
        List<String> problems = new ArrayList<>();
        acknowledged.stream()
                .filter(file -> !found.contains(file))
                .forEach(file -> problems.add(file + " was acknowledged, and is missing"));
        found.forEachEntry((file, count) -> {
            if (count > 1) {
                problems.add(file + " is in the table " + count + " times");
            } else if (!acknowledged.contains(file) && !inDoubt.contains(file)) {
                problems.add(file + " was not acknowledged, and is in the table");
            }
        });
        return problems;
    }

    private DataFile upload() {
        EventFile file = new EventFile(serial++, 0, Contest.COLUMNS, Contest.ROWS);
        byte[] content = file.parquet();
        try (OutputStream out =
                table.io().newOutputFile(file.location(table.location())).createOrOverwrite()) {
            out.write(content);
        } catch (IOException failed) {
            throw new UncheckedIOException(failed);
        }
        return file.dataFile(table.location(), content.length, table.spec());
    }
}
