package io.tallyhouse.iceberg.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.WireFormat;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.Summaries;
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
    private byte[] bytes = {};
    private int position;
    private int propertyCount;
    private boolean hasOtherFields;

    void moveTo(byte[] encoded, int from, int length) {
        Arrays.fill(numbers, 0);
        propertyCount = 0;
        hasOtherFields = false;
        bytes = encoded;
        position = from;
        while (position < from + length) {
            int tag = (int) varint();
            int field = WireFormat.getTagFieldNumber(tag);
            if (field >= FIELDS) {
                hasOtherFields |= bytes[position] != 0;
                skip(tag);
            } else if (field == Snapshot.SUMMARY_FIELD_NUMBER) {
                readProperty();
            } else if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_VARINT) {
                numbers[field * NUMBERS_PER_FIELD] = varint();
            } else {
                readTotals(field);
            }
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

    private void readTotals(int field) {
        int end = (int) varint() + position;
        while (position < end) {
            int tag = (int) varint();
            if (WireFormat.getTagFieldNumber(tag) < NUMBERS_PER_FIELD) {
                numbers[field * NUMBERS_PER_FIELD + WireFormat.getTagFieldNumber(tag)] = varint();
            } else {
                skip(tag);
            }
        }
    }

    /** An entry of a map always has both its fields, even empty ones. */
    private void readProperty() {
        if (propertyCount == properties.size()) {
            properties.add(new Property());
        }
        Property property = properties.get(propertyCount++);
        int end = (int) varint() + position;
        while (position < end) {
            boolean isKey = WireFormat.getTagFieldNumber((int) varint()) == KEY_FIELD;
            int length = (int) varint();
            if (isKey) {
                property.setKey(bytes, position, length);
            } else {
                property.valueFrom = position;
                property.valueLength = length;
            }
            position += length;
        }
    }

    private void skip(int tag) {
        int length = switch (WireFormat.getTagWireType(tag)) {
            case WireFormat.WIRETYPE_FIXED64 -> Long.BYTES;
            case WireFormat.WIRETYPE_FIXED32 -> Integer.BYTES;
            case WireFormat.WIRETYPE_LENGTH_DELIMITED -> (int) varint();
            default -> {
                varint();
                yield 0;
            }
        };
        position += length;
    }

    private long varint() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[position++];
            value |= (next & 0x7fL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }
}
