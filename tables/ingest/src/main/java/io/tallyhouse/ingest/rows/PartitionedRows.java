package io.tallyhouse.ingest.rows;

import io.tallyhouse.data.partition.Partition;
import io.tallyhouse.data.partition.Partitioner;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.Partitions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;

/** Sorts one post's rows into the partitions of a spec. */
final class PartitionedRows {
    /** Each costs a file. */
    private static final int MAX_PARTITIONS = 1000;

    private static final int MAX_VALUE_BYTES = 1024;

    private final PartitionSpec spec;
    private final Partitioner partitioner;
    private final Set<Partition> seen = new HashSet<>();
    private final Map<Partition, List<StructLike>> rows = new LinkedHashMap<>();

    PartitionedRows(PartitionSpec spec) {
        this.spec = spec;
        this.partitioner = new Partitioner(spec);
    }

    void add(EventRow row, long line) {
        rows.computeIfAbsent(partitionOf(row, line), partition -> open(partition, line))
                .add(row);
    }

    Map<Partition, List<StructLike>> rows() {
        return rows;
    }

    private Partition partitionOf(EventRow row, long line) {
        try {
            return partitioner.of(row);
        } catch (RequestException refusal) {
            throw refusal.failure().because("line %d: %s".formatted(line, refusal.getMessage()), refusal);
        }
    }

    private List<StructLike> open(Partition partition, long line) {
        if (seen.add(partition) && seen.size() > MAX_PARTITIONS) {
            throw Failure.TOO_LARGE.because(
                    "line %d: one request's events may fall in at most %d partitions".formatted(line, MAX_PARTITIONS));
        }
        // The catalog would refuse the whole batch, other senders' posts included.
        if (Partitions.encode(spec, partition).size() > MAX_VALUE_BYTES) {
            throw Failure.INVALID.because(
                    "line %d: its partition values are over %d bytes".formatted(line, MAX_VALUE_BYTES));
        }
        return new ArrayList<>();
    }
}
