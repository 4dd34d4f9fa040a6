package io.tallyhouse.catalog.machine.files;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntry;
import java.io.IOException;
import java.util.Set;

/** Reads only what a listing judges a stored entry by. Most of an entry is other columns' statistics. */
public final class EntrySketch {
    private EntrySketch() {}

    public static FileEntry of(ByteString encoded, Set<Integer> fieldIds) {
        FileEntry.Builder sketch = FileEntry.newBuilder();
        CodedInputStream in = encoded.newCodedInput();
        try {
            for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
                switch (WireFormat.getTagFieldNumber(tag)) {
                    case FileEntry.KIND_FIELD_NUMBER -> sketch.setKindValue(in.readEnum());
                    case FileEntry.SPEC_ID_FIELD_NUMBER -> sketch.setSpecId(in.readInt32());
                    case FileEntry.RECORD_COUNT_FIELD_NUMBER -> sketch.setRecordCount(in.readInt64());
                    case FileEntry.REMOVED_SNAPSHOT_FIELD_NUMBER -> sketch.setRemovedSnapshot(in.readInt64());
                    case FileEntry.NEWEST_ROW_NUMBER_FIELD_NUMBER -> sketch.setNewestRowNumber(in.readInt64());
                    case FileEntry.STATISTICS_PROVED_FIELD_NUMBER -> sketch.setStatisticsProved(in.readBool());
                    case FileEntry.COLUMNS_FIELD_NUMBER -> readColumn(in, fieldIds, sketch);
                    case FileEntry.SPLIT_OFFSETS_FIELD_NUMBER -> readOffsets(in, sketch);
                    default -> in.skipField(tag);
                }
            }
        } catch (IOException damage) {
            throw new IllegalStateException("a file's entry is damaged", damage);
        }
        return sketch.build();
    }

    static boolean hasProvedStatistics(ByteString encoded) {
        CodedInputStream in = encoded.newCodedInput();
        try {
            for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
                if (WireFormat.getTagFieldNumber(tag) == FileEntry.STATISTICS_PROVED_FIELD_NUMBER) {
                    return in.readBool();
                }
                in.skipField(tag);
            }
        } catch (IOException damage) {
            throw new IllegalStateException("a file's entry is damaged", damage);
        }
        return false;
    }

    /** The same entry without its columns and split offsets. */
    public static ByteString withoutStatistics(ByteString encoded) {
        byte[] kept = new byte[encoded.size()];
        int length = 0;
        CodedInputStream in = encoded.newCodedInput();
        try {
            // What lies between the fields that are left out is copied in one piece.
            for (int from = 0, at = 0, tag = -1; tag != 0; at = in.getTotalBytesRead()) {
                tag = in.readTag();
                int field = WireFormat.getTagFieldNumber(tag);
                if (tag != 0) {
                    in.skipField(tag);
                }
                if (tag == 0
                        || field == FileEntry.COLUMNS_FIELD_NUMBER
                        || field == FileEntry.SPLIT_OFFSETS_FIELD_NUMBER) {
                    if (at > from) {
                        encoded.substring(from, at).copyTo(kept, length);
                        length += at - from;
                    }
                    from = in.getTotalBytesRead();
                }
            }
        } catch (IOException damage) {
            throw new IllegalStateException("a file's entry is damaged", damage);
        }
        return UnsafeByteOperations.unsafeWrap(kept, 0, length);
    }

    private static void readOffsets(CodedInputStream in, FileEntry.Builder sketch) throws IOException {
        int outer = in.pushLimit(in.readRawVarint32());
        while (!in.isAtEnd()) {
            sketch.addSplitOffsets(in.readInt64());
        }
        in.popLimit(outer);
    }

    /** The field id is written first. A column that was missed would only keep a file in the listing. */
    private static void readColumn(CodedInputStream in, Set<Integer> fieldIds, FileEntry.Builder sketch)
            throws IOException {
        int outer = in.pushLimit(in.readRawVarint32());
        if (WireFormat.getTagFieldNumber(in.readTag()) == ColumnMetrics.FIELD_ID_FIELD_NUMBER) {
            int fieldId = in.readInt32();
            if (fieldIds.contains(fieldId)) {
                sketch.addColumns(ColumnMetrics.newBuilder().setFieldId(fieldId).mergeFrom(in));
            }
        }
        in.skipRawBytes(in.getBytesUntilLimit());
        in.popLimit(outer);
    }
}
