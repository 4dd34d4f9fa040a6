package io.tallyhouse.ingest;

import io.tallyhouse.data.decoder.ReaderProcesses;
import io.tallyhouse.data.parquet.MeasuredFile;
import io.tallyhouse.data.parquet.RowWriter;
import io.tallyhouse.data.partition.Partition;
import io.tallyhouse.data.partition.Partitioner;
import io.tallyhouse.ingest.rows.FileCount;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.FileEntries;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.store.HomeGroups;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileAppender;

/**
 * Copies the rows of one posted file into files with field ids, each of one partition. They stay in memory, so that a
 * bad row anywhere leaves nothing in the store.
 */
final class Rewrite {
    /** Each costs a file. */
    private static final int MAX_PARTITIONS = 1000;

    /** At this much, the waiting rows become files. */
    private static final long WAITING_BYTES = 128 << 20;

    private final TableId table;
    private final TableLayout layout;
    private final Encoders.Allowance memory;

    private final Partitioner partitioner;
    private final MetricsConfig statistics;
    private final Set<Partition> partitions = new HashSet<>();
    private final Map<Partition, List<StructLike>> waiting = new LinkedHashMap<>();
    private final List<NewObject> files = new ArrayList<>();
    private long waitingBytes;

    Rewrite(TableId table, TableLayout layout, Encoders.Allowance memory) {
        this.table = table;
        this.layout = layout;
        this.memory = memory;

        this.partitioner = new Partitioner(layout.defaultSpec());
        this.statistics = RowWriter.statistics(layout.definition(), layout.schema());
    }

    List<NewObject> copy(byte[] content, ReaderProcesses readers) {
        new PostedRows(content, layout, memory).forEach(readers, this::add);
        writeWaiting();
        return files;
    }

    private void add(StructLike row, long bytes) {
        Partition partition = partitioner.of(row);
        if (partitions.add(partition)) {
            Partitions.requireShort(layout.defaultSpec(), partition);
        }
        if (partitions.size() > MAX_PARTITIONS) {
            throw PostedRows.tooLarge("rows of over %d partitions".formatted(MAX_PARTITIONS));
        }
        waiting.computeIfAbsent(partition, _ -> new ArrayList<>()).add(row);
        if (files.isEmpty()) {
            // Later rows take the place of these.
            memory.use(bytes);
        }
        waitingBytes += bytes;
        if (waitingBytes >= WAITING_BYTES) {
            writeWaiting();
        }
    }

    private void writeWaiting() {
        FileCount.check(files.size() + waiting.size(), layout.schema().columns().size());
        waiting.forEach(this::write);
        waiting.clear();
        waitingBytes = 0;
    }

    private void write(Partition partition, List<StructLike> rows) {
        memory.giveWayIfOverdue();
        InMemoryOutputFile file = new InMemoryOutputFile(NewObject.newLocation(table, HomeGroups.ALL));
        RowWriter writer = new RowWriter(file, layout.schema(), statistics, rows.size());
        rows.forEach(writer::add);
        FileAppender<?> written = writer.finish();
        memory.use(written.length());
        MeasuredFile measured = new MeasuredFile(
                file.location(),
                layout.defaultSpec().specId(),
                partition,
                written.length(),
                written.metrics(),
                written.splitOffsets());
        files.add(new NewObject(FileEntries.of(table, layout, measured), file.toByteArray()));
    }
}
