package io.tallyhouse.worker.ingest;

import io.tallyhouse.data.parquet.FileShape;
import io.tallyhouse.data.parquet.HeapBytes;
import io.tallyhouse.data.parquet.MeasuredFile;
import io.tallyhouse.data.parquet.PostedFooter;
import io.tallyhouse.data.parquet.RowWriter;
import io.tallyhouse.data.partition.Partition;
import io.tallyhouse.data.partition.Partitioner;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.FileEntries;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.store.HomeGroups;
import io.tallyhouse.worker.parquet.HeldFile;
import io.tallyhouse.worker.parquet.ReaderProcesses;
import io.tallyhouse.worker.parquet.UnreadableFileException;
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
import org.jspecify.annotations.Nullable;

/**
 * Copies the rows of one posted file into files with field ids, each of one partition. They stay in memory, so that a
 * bad row anywhere leaves nothing in the store.
 */
final class Rewrite {
    /** Each costs a file. */
    private static final int MAX_PARTITIONS = 1000;

    /** A few bytes of Parquet can stand for any number of values, so these two bound the time. */
    private static final long MAX_VALUES = 50_000_000;

    private static final long MAX_DECODED_BYTES = 4L << 30;

    /** At this much, the waiting rows become files. */
    private static final long WAITING_BYTES = 128 << 20;

    private static final int MAX_BATCHES_AFTER_REFUSAL = 1000;

    private final TableId table;
    private final TableLayout layout;
    private final Encoders.Allowance memory;
    private final ValueRules rules;
    private final Partitioner partitioner;
    private final MetricsConfig statistics;
    private final Set<Partition> partitions = new HashSet<>();
    private final Map<Partition, List<StructLike>> waiting = new LinkedHashMap<>();
    private final List<NewObject> files = new ArrayList<>();
    private long waitingBytes;
    private long decodedBytes;
    private @Nullable RequestException refusal;
    private int batchesAfterRefusal;

    Rewrite(TableId table, TableLayout layout, Encoders.Allowance memory) {
        this.table = table;
        this.layout = layout;
        this.memory = memory;
        this.rules = new ValueRules(layout.schema());
        this.partitioner = new Partitioner(layout.defaultSpec());
        this.statistics = RowWriter.statistics(layout.definition(), layout.schema());
    }

    List<NewObject> copy(byte[] content, ReaderProcesses readers) {
        memory.use(PostedFooter.heapBytes(content));
        PostedFooter footer = PostedFooter.of(content);
        // A column that the file lacks is a null in each row.
        if (Math.max(footer.values(), footer.rows() * layout.schema().columns().size()) > MAX_VALUES) {
            throw tooLarge("over %d values".formatted(MAX_VALUES));
        }
        try {
            HeldFile.open(content, footer.rows(), FileShape.forDecoding(footer, layout), readers, this::stopIfLong)
                    .forEachRow(layout.schema(), this::take);
        } catch (UnreadableFileException unreadable) {
            throw Failure.INVALID.because("the Parquet file cannot be read: " + unreadable.getMessage());
        }
        writeWaiting();
        return files;
    }

    private void take(StructLike row, int position) {
        try {
            add(row);
        } catch (RequestException refused) {
            refusal = refused.failure().because("row %d: %s".formatted(position + 1, refused.getMessage()), refused);
            throw refusal;
        }
    }

    /** The rest of a refused file is let go by, which saves starting another process, but only so much of it. */
    private void stopIfLong() {
        if (refusal != null && ++batchesAfterRefusal > MAX_BATCHES_AFTER_REFUSAL) {
            throw refusal;
        }
    }

    private void add(StructLike row) {
        rules.check(row);
        Partition partition = partitioner.of(row);
        if (partitions.add(partition) && partitions.size() > MAX_PARTITIONS) {
            throw tooLarge("rows of over %d partitions".formatted(MAX_PARTITIONS));
        }
        waiting.computeIfAbsent(partition, _ -> new ArrayList<>()).add(row);
        long bytes = HeapBytes.of(row);
        decodedBytes += bytes;
        if (decodedBytes > MAX_DECODED_BYTES) {
            throw tooLarge("over %d GiB of decoded rows".formatted(MAX_DECODED_BYTES >> 30));
        }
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
        waiting.forEach(this::write);
        waiting.clear();
        waitingBytes = 0;
    }

    private void write(Partition partition, List<StructLike> rows) {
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

    private static RequestException tooLarge(String contents) {
        return Failure.TOO_LARGE.because(
                "the file must be rewritten, and has %s; send it in parts".formatted(contents));
    }
}
