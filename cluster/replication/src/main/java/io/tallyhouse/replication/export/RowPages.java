package io.tallyhouse.replication.export;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import io.tallyhouse.replication.wire.ExportedRow;
import io.tallyhouse.replication.wire.ExportedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Moves a group's rows in pages, without knowing what they mean. */
final class RowPages {
    /** A page is one query on a leader that is serving, and later one command. */
    private static final int PAGE_BYTES = 512 << 10;

    private static final byte[] RESERVED = {(byte) 0xFF};

    private RowPages() {}

    static ExportedRows read(ExportedRow from, Rows rows) {
        ExportedRows.Builder page = ExportedRows.newBuilder();
        int room = PAGE_BYTES;
        int offset = from.getOffset();
        try (Rows.Cursor cursor = rows.scan(from.getKey().toByteArray(), RESERVED)) {
            while (cursor.valid()) {
                ExportedRow.Builder row = ExportedRow.newBuilder()
                        .setKey(ByteString.copyFrom(cursor.key()))
                        .setOffset(offset);
                if (room <= 0) {
                    return page.setNext(row).build();
                }
                byte[] value = cursor.value();
                int length = Math.min(value.length - offset, PAGE_BYTES);
                page.addRows(row.setValue(ByteString.copyFrom(value, offset, length)));
                room -= row.getKey().size() + length;
                offset += length;
                if (offset == value.length) {
                    offset = 0;
                    cursor.next();
                }
            }
        }
        return page.build();
    }

    /** Pages must first arrive in order. Any may come again later, and then changes nothing. */
    static void write(ExportedRows page, WritableRows rows) {
        for (ExportedRow row : page.getRowsList()) {
            byte[] key = row.getKey().toByteArray();
            byte[] start = Objects.requireNonNullElse(rows.get(key), new byte[0]);
            if (start.length == row.getOffset()) {
                rows.put(key, Bytes.concat(start, row.getValue().toByteArray()));
            }
        }
    }

    static void clear(WritableRows rows) {
        List<byte[]> keys = new ArrayList<>();
        try (Rows.Cursor cursor = rows.scan(new byte[0], RESERVED)) {
            for (; cursor.valid(); cursor.next()) {
                keys.add(cursor.key());
            }
        }
        keys.forEach(rows::delete);
    }
}
