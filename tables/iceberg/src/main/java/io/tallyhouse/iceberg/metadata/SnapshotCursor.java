package io.tallyhouse.iceberg.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.Summaries;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads one encoded {@link Snapshot} after another, in place. Parsing a thousand would cost more than all the rest of a load. */
final class SnapshotCursor {
    /** A property of the summary, as ranges of the snapshot's bytes. */
    static final class Property {
        byte[] key = {};
        int valueFrom;
        int valueLength;
        boolean isCatalogs;
        boolean isWriters;

        /** A writer's snapshots have the same keys in the same order, so few are ever decoded. */
        private void setKey(byte[] bytes, int from, int length) {
            if (!Arrays.equals(key, 0, key.length, bytes, from, from + length)) {
                key = Arrays.copyOfRange(bytes, from, from + length);
                String text = new String(key, UTF_8);
                isCatalogs = Summaries.isCount(text) || text.equals("operation");
                isWriters = WriterKeys.isOne(text);
            }
        }
    }

    private static final int FIELDS = Snapshot.PARENT_ALIAS_FIELD_NUMBER + 1;
    private static final int NUMBERS_PER_FIELD = 8;
    private static final int KEY_FIELD = 1;

    private final long[] numbers = new long[FIELDS * NUMBERS_PER_FIELD];
    private final List<Property> properties = new ArrayList<>();
    private int propertyCount;
    private boolean hasOtherFields;

    void moveTo(byte[] bytes, int from, int length) {
        Arrays.fill(numbers, 0);
        propertyCount = 0;
        hasOtherFields = false;
        CodedInputStream in = CodedInputStream.newInstance(bytes, from, length);
        try {
            for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
                int field = WireFormat.getTagFieldNumber(tag);
                if (field >= FIELDS) {
                    int start = in.getTotalBytesRead();
                    in.skipField(tag);
                    hasOtherFields |= bytes[from + start] != 0;
                } else if (field == Snapshot.SUMMARY_FIELD_NUMBER) {
                    readProperty(in, bytes, from);
                } else if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_VARINT) {
                    numbers[field * NUMBERS_PER_FIELD] = in.readInt64();
                } else {
                    readTotals(in, field);
                }
            }
        } catch (IOException damage) {
            throw new UncheckedIOException(damage);
        }
    }

    long number(int field) {
        return numbers[field * NUMBERS_PER_FIELD];
    }

    long count(int field, int totalsField) {
        return numbers[field * NUMBERS_PER_FIELD + totalsField];
    }

    int propertyCount() {
        return propertyCount;
    }

    Property property(int index) {
        return properties.get(index);
    }

    /** Whether it has something that only parsing shows. */
    boolean hasOtherFields() {
        return hasOtherFields;
    }

    private void readTotals(CodedInputStream in, int field) throws IOException {
        int end = in.readRawVarint32() + in.getTotalBytesRead();
        while (in.getTotalBytesRead() < end) {
            int tag = in.readTag();
            if (WireFormat.getTagFieldNumber(tag) < NUMBERS_PER_FIELD) {
                numbers[field * NUMBERS_PER_FIELD + WireFormat.getTagFieldNumber(tag)] = in.readInt64();
            } else {
                in.skipField(tag);
            }
        }
    }

    /** An entry of a map always has both its fields, even empty ones. */
    private void readProperty(CodedInputStream in, byte[] bytes, int from) throws IOException {
        if (propertyCount == properties.size()) {
            properties.add(new Property());
        }
        Property property = properties.get(propertyCount++);
        int end = in.readRawVarint32() + in.getTotalBytesRead();
        while (in.getTotalBytesRead() < end) {
            boolean isKey = WireFormat.getTagFieldNumber(in.readTag()) == KEY_FIELD;
            int length = in.readRawVarint32();
            if (isKey) {
                property.setKey(bytes, from + in.getTotalBytesRead(), length);
            } else {
                property.valueFrom = from + in.getTotalBytesRead();
                property.valueLength = length;
            }
            in.skipRawBytes(length);
        }
    }
}
