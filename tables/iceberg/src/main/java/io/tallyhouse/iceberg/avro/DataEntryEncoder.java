package io.tallyhouse.iceberg.avro;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntries;
import io.tallyhouse.model.catalog.FileEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.io.DatumWriter;
import org.apache.avro.io.Encoder;
import org.apache.iceberg.ManifestBuilder;
import org.apache.iceberg.StructLike;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a data file's record of a manifest straight from the catalog's entry. The bytes are those of Iceberg's own writer,
 * which needs six maps of boxed values for each file. See journal/design/engine-visits.md.
 *
 * @param location the table's, with its final slash
 * @param partitions writes a partition's values
 */
record DataEntryEncoder(Encoder out, String location, DatumWriter<Object> partitions) {
    /** An optional value is a union with null, which comes first. */
    private static final int ABSENT = 0;

    private static final int PRESENT = 1;
    private static final int DATA_CONTENT = 0;
    private static final int LEAST_BUCKETS = 16;
    private static final Statistic[] STATISTICS = Statistic.values();

    /** In the order of the record's maps. */
    private enum Statistic {
        SIZE,
        VALUES,
        NULLS,
        NANS,
        LOWER,
        UPPER
    }

    void write(ManifestBuilder.Listing listing, FileEntry file, StructLike partition) throws IOException {
        out.writeInt(listing.status());
        optional(listing.snapshotId());
        optional(listing.dataSequenceNumber());
        optional(listing.fileSequenceNumber());
        out.writeInt(DATA_CONTENT);
        out.writeString(location + file.getPath());
        out.writeString(FileEntries.format(file).toString());
        partitions.write(partition, out);
        out.writeLong(file.getRecordCount());
        out.writeLong(file.getSizeBytes());
        for (Statistic statistic : STATISTICS) {
            writeMap(statistic, inMapOrder(statistic, file.getColumnsList()));
        }
        if (isPresent(!file.getKeyMetadata().isEmpty())) {
            write(file.getKeyMetadata());
        }
        // Iceberg leaves out offsets that reach beyond the file.
        int splits = file.getSplitOffsetsCount();
        if (isPresent(splits > 0 && file.getSplitOffsets(splits - 1) < file.getSizeBytes())) {
            out.setItemCount(splits);
            for (int index = 0; index < splits; index++) {
                out.writeLong(file.getSplitOffsets(index));
            }
            out.writeArrayEnd();
        }
        // Its equality ids, its sort order and the data file that it refers to.
        out.writeIndex(ABSENT);
        optional((long) file.getSortOrderId());
        out.writeIndex(ABSENT);
    }

    /** Column sizes are empty and never null, or PyIceberg could not inspect the entry. */
    private void writeMap(Statistic statistic, List<ColumnMetrics> columns) throws IOException {
        if (!isPresent(!columns.isEmpty() || statistic == Statistic.SIZE)) {
            return;
        }
        out.setItemCount(columns.size());
        for (ColumnMetrics column : columns) {
            out.writeInt(column.getFieldId());
            switch (statistic) {
                case SIZE -> out.writeLong(column.getSizeBytes());
                case VALUES -> out.writeLong(column.getValueCount());
                case NULLS -> out.writeLong(column.getNullCount());
                case NANS -> out.writeLong(column.getNanCount());
                case LOWER -> write(column.getLower());
                case UPPER -> write(column.getUpper());
            }
        }
        out.writeArrayEnd();
    }

    /**
     * The columns that have the statistic. Released names hold hashes of manifests in which a {@link HashMap} ordered them.
     * That is their own order if the ids rise and each has a bucket to itself.
     */
    private static List<ColumnMetrics> inMapOrder(Statistic statistic, List<ColumnMetrics> columns) {
        List<ColumnMetrics> having = new ArrayList<>(columns.size());
        int lastId = -1;
        boolean rise = true;
        for (ColumnMetrics column : columns) {
            if (has(statistic, column)) {
                having.add(column);
                rise &= column.getFieldId() > lastId;
                lastId = column.getFieldId();
            }
        }
        int buckets = LEAST_BUCKETS;
        while (having.size() > buckets / 4 * 3) {
            buckets *= 2;
        }
        if (having.size() <= 1 || (rise && lastId < Math.min(buckets, 1 << Short.SIZE))) {
            return having;
        }
        Map<Integer, ColumnMetrics> byId = new HashMap<>();
        having.forEach(column -> byId.put(column.getFieldId(), column));
        return new ArrayList<>(byId.values());
    }

    private static boolean has(Statistic statistic, ColumnMetrics column) {
        return switch (statistic) {
            case SIZE -> column.hasSizeBytes();
            case VALUES -> column.hasValueCount();
            case NULLS -> column.hasNullCount();
            case NANS -> column.hasNanCount();
            case LOWER -> column.hasLower();
            case UPPER -> column.hasUpper();
        };
    }

    private void write(ByteString bytes) throws IOException {
        out.writeBytes(bytes.toByteArray());
    }

    private void optional(@Nullable Long value) throws IOException {
        out.writeIndex(value == null ? ABSENT : PRESENT);
        if (value != null) {
            out.writeLong(value);
        }
    }

    private boolean isPresent(boolean isPresent) throws IOException {
        out.writeIndex(isPresent ? PRESENT : ABSENT);
        return isPresent;
    }
}
