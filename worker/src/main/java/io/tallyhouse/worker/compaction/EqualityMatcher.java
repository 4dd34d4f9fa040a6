package io.tallyhouse.worker.compaction;

import static com.google.common.base.Preconditions.checkArgument;

import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.worker.parquet.HeapBytes;
import io.tallyhouse.worker.parquet.RowFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types.StructType;
import org.apache.iceberg.util.StructLikeMap;

/**
 * Turns equality deletes into positions. It loads as many keys as its memory allows, reads the key columns of the data
 * files for them, and goes on with the next lot.
 */
final class EqualityMatcher {
    private static final long LOT_BYTES = 32 << 20;

    /** A lot ends between delete files, so this limits one file. */
    private static final long MAX_BYTES = 256 << 20;

    private static final int BYTES_PER_MAP_ENTRY = 96;

    /** @param deletedAt the highest sequence number at which each key was deleted */
    private record Keys(Schema columns, StructLikeMap<Long> deletedAt) {}

    private final Job job;
    private final List<FileEntry> data;
    private final DeletedRows deleted;
    private final Map<StructType, Keys> lot = new HashMap<>();
    private long lotBytes;

    EqualityMatcher(Job job, List<FileEntry> data, DeletedRows deleted) {
        this.job = job;
        this.data = data;
        this.deleted = deleted;
    }

    /** Afterwards the positions are right for each data file that is {@link Job#rewritable}. */
    void match(List<FileEntry> deletes) {
        for (RowFile delete : job.open(deletes)) {
            job.tryReading(() -> load(delete));
            if (lotBytes >= LOT_BYTES) {
                matchLot();
            }
        }
        matchLot();
    }

    private void load(RowFile delete) {
        Schema columns = delete.equalityColumns();
        Keys keys = lot.computeIfAbsent(columns.asStruct(), type -> new Keys(columns, StructLikeMap.create(type)));
        Long sequenceNumber = delete.entry().getDataSequenceNumber();
        delete.forEachRow(keys.columns(), (key, _) -> {
            keys.deletedAt().merge(key, sequenceNumber, Math::max);
            lotBytes += BYTES_PER_MAP_ENTRY + HeapBytes.of(key);
            checkArgument(lotBytes <= MAX_BYTES, "its keys do not fit in memory");
        });
    }

    private void matchLot() {
        for (Keys keys : lot.values()) {
            long newest = keys.deletedAt().values().stream().reduce(0L, Math::max);
            List<FileEntry> older = data.stream()
                    .filter(file -> file.getDataSequenceNumber() < newest && !job.isUnreadable(file))
                    .toList();
            for (RowFile file : job.open(older)) {
                job.tryReading(() -> matchFile(file, keys));
            }
        }
        lot.clear();
        lotBytes = 0;
    }

    private void matchFile(RowFile file, Keys keys) {
        long sequenceNumber = file.entry().getDataSequenceNumber();
        var positions = deleted.in(file.entry());
        file.forEachRow(keys.columns(), (key, position) -> {
            Long deletedAt = keys.deletedAt().get(key);
            if (deletedAt != null && deletedAt > sequenceNumber) {
                positions.add(position);
            }
        });
    }
}
