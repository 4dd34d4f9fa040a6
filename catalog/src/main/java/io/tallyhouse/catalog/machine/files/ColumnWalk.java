package io.tallyhouse.catalog.machine.files;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.tallyhouse.model.catalog.BoundOrder;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntry;
import java.io.IOException;
import java.util.Objects;

/**
 * Steps through the statistics of a stored entry, a column at a time, and makes no object for any. Sealing a chunk reads
 * thousands of columns while the shard's other tables wait, and parsing them took most of that time.
 */
final class ColumnWalk {
    private static final int ABSENT = -1;

    final byte[] bytes;
    int fieldId;
    BoundOrder order = BoundOrder.UNSIGNED_BYTES;
    boolean hasNullCount;
    long nullCount;

    /** Where the bounds lie in {@link #bytes}. */
    int lowerFrom;

    int lowerTo;
    int upperFrom;
    int upperTo;

    private final CodedInputStream in;
    private long recordCount;
    private long valueCount;
    private long nanCount;

    ColumnWalk(StoredEntry entry) {
        bytes = entry.encoded().toByteArray();
        in = CodedInputStream.newInstance(bytes);
    }

    /** Moves to the next column, if there is one. */
    boolean next() {
        try {
            for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
                switch (WireFormat.getTagFieldNumber(tag)) {
                    case FileEntry.COLUMNS_FIELD_NUMBER -> {
                        readColumn();
                        return true;
                    }
                    // It is always written before the columns.
                    case FileEntry.RECORD_COUNT_FIELD_NUMBER -> recordCount = in.readInt64();
                    default -> in.skipField(tag);
                }
            }
            return false;
        } catch (IOException damage) {
            throw new IllegalStateException("a file's entry is damaged", damage);
        }
    }

    /** The file's, once the walk has begun. */
    long recordCount() {
        return recordCount;
    }

    boolean hasLower() {
        return lowerFrom != ABSENT;
    }

    boolean hasUpper() {
        return upperFrom != ABSENT;
    }

    /** Whether it has both bounds, and they are not crossed. */
    boolean isBounded() {
        return hasLower()
                && hasUpper()
                && ColumnRange.compare(order, bytes, lowerFrom, lowerTo, bytes, upperFrom, upperTo) <= 0;
    }

    boolean boundsItsValues() {
        return (hasLower() && hasUpper()) ? isBounded() : (nullCount + nanCount == valueCount);
    }

    private void readColumn() throws IOException {
        fieldId = 0;
        order = BoundOrder.UNSIGNED_BYTES;
        hasNullCount = false;
        nullCount = 0;
        nanCount = 0;
        valueCount = recordCount;
        lowerFrom = ABSENT;
        upperFrom = ABSENT;
        int outer = in.pushLimit(in.readRawVarint32());
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            switch (WireFormat.getTagFieldNumber(tag)) {
                case ColumnMetrics.FIELD_ID_FIELD_NUMBER -> fieldId = in.readInt32();
                case ColumnMetrics.VALUE_COUNT_FIELD_NUMBER -> valueCount = in.readInt64();
                case ColumnMetrics.NAN_COUNT_FIELD_NUMBER -> nanCount = in.readInt64();
                case ColumnMetrics.NULL_COUNT_FIELD_NUMBER -> {
                    hasNullCount = true;
                    nullCount = in.readInt64();
                }
                case ColumnMetrics.LOWER_FIELD_NUMBER -> {
                    lowerFrom = skipBytes();
                    lowerTo = in.getTotalBytesRead();
                }
                case ColumnMetrics.UPPER_FIELD_NUMBER -> {
                    upperFrom = skipBytes();
                    upperTo = in.getTotalBytesRead();
                }
                case ColumnMetrics.ORDER_FIELD_NUMBER ->
                    order = Objects.requireNonNull(BoundOrder.forNumber(in.readEnum()));
                default -> in.skipField(tag);
            }
        }
        in.popLimit(outer);
    }

    /** Returns where they began. */
    private int skipBytes() throws IOException {
        int length = in.readRawVarint32();
        in.skipRawBytes(length);
        return in.getTotalBytesRead() - length;
    }
}
