package io.tallyhouse.iceberg.metadata;

import com.google.protobuf.ByteString;
import io.tallyhouse.data.history.SnapshotPacker;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.PackedSnapshots;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.Totals;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Lists the snapshots of a page as the catalog sent it. Neighbours share an array, so that each adds one object to the heap. */
final class SnapshotPages {
    private static final int SHARED_BYTES = 16 << 10;

    /** About what a load shows of a snapshot besides its own properties. */
    private static final int USUAL_SHOWN_BYTES = 500;

    /** The most that escaping adds to each byte. */
    private static final byte[] ESCAPE_BYTES = new byte[256];

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long EACH_BYTE = 0x0101010101010101L;

    static {
        Arrays.fill(ESCAPE_BYTES, 0, ' ', (byte) 5);
        ESCAPE_BYTES['"'] = 1;
        ESCAPE_BYTES['\\'] = 1;
    }

    private SnapshotPages() {}

    static List<ListedSnapshot> list(List<ByteString> page) {
        List<ListedSnapshot> listed = new ArrayList<>(page.size());
        SnapshotCursor cursor = new SnapshotCursor();
        int left = 0;
        for (ByteString snapshot : page) {
            left += snapshot.size();
        }
        byte[] shared = {};
        int used = 0;
        for (ByteString snapshot : page) {
            int length = snapshot.size();
            if (length > shared.length - used) {
                shared = new byte[Math.max(length, Math.min(left, SHARED_BYTES))];
                used = 0;
            }
            snapshot.copyTo(shared, used);
            listed.add(list(cursor, shared, used, length));
            used += length;
            left -= length;
        }
        return listed;
    }

    static List<ListedSnapshot> list(PackedSnapshots packed) {
        byte[] bytes = SnapshotPacker.unpack(packed);
        List<ListedSnapshot> listed = new ArrayList<>(packed.getLengthsCount());
        SnapshotCursor cursor = new SnapshotCursor();
        int from = 0;
        for (int index = 0; index < packed.getLengthsCount(); index++) {
            listed.add(list(cursor, bytes, from, packed.getLengths(index)));
            from += packed.getLengths(index);
        }
        return listed;
    }

    private static ListedSnapshot list(SnapshotCursor cursor, byte[] bytes, int from, int length) {
        cursor.moveTo(bytes, from, length);
        int propertyBytes = 0;
        int escapeBytes = 0;
        boolean hasWriterMarker = false;
        for (int index = 0; index < cursor.propertyCount(); index++) {
            SnapshotCursor.Property property = cursor.property(index);
            hasWriterMarker |= property.isWriters;
            propertyBytes += property.key.length + property.valueLength + "'':'',".length();
            escapeBytes += escapeBytes(property.key, 0, property.key.length)
                    + escapeBytes(bytes, property.valueFrom, property.valueLength);
        }
        long id = cursor.number(Snapshot.ID_FIELD_NUMBER);
        long parentId = id - 1;
        boolean hidesHistory = false;
        Lineage lineage = Lineage.ofPlainAppend(hasWriterMarker);
        if (!isPlainAppend(cursor)) {
            Snapshot parsed = ListedSnapshot.parse(bytes, from, length);
            hidesHistory = parsed.getView().getHidesHistory();
            parentId = SnapshotIds.startsAfresh(parsed) && !hidesHistory ? 0 : SnapshotIds.parent(parsed);
            lineage = Lineage.of(parsed, hasWriterMarker);
        }
        return new ListedSnapshot(
                id,
                SnapshotIds.shown(id, cursor.number(Snapshot.ALIAS_FIELD_NUMBER)),
                hidesHistory ? 0 : parentId,
                parentId == 0 ? 0 : SnapshotIds.shown(parentId, cursor.number(Snapshot.PARENT_ALIAS_FIELD_NUMBER)),
                cursor.number(Snapshot.TIMESTAMP_MS_FIELD_NUMBER),
                (int) cursor.number(Snapshot.SCHEMA_ID_FIELD_NUMBER),
                lineage,
                cursor.count(Snapshot.TOTALS_FIELD_NUMBER, Totals.EQUALITY_DELETES_FIELD_NUMBER) > 0,
                ListedSnapshot.Guise.PLAIN,
                escapeBytes > 0,
                USUAL_SHOWN_BYTES + propertyBytes + escapeBytes,
                bytes,
                from,
                length);
    }

    private static boolean isPlainAppend(SnapshotCursor cursor) {
        return cursor.number(Snapshot.OPERATION_FIELD_NUMBER) == Operation.APPEND_VALUE
                && cursor.count(Snapshot.REMOVED_FIELD_NUMBER, Totals.DATA_FILES_FIELD_NUMBER) == 0
                && cursor.count(Snapshot.REMOVED_FIELD_NUMBER, Totals.DELETE_FILES_FIELD_NUMBER) == 0
                && !cursor.hasOtherFields();
    }

    private static int escapeBytes(byte[] bytes, int from, int length) {
        int index = from;
        while (index + Long.BYTES <= from + length && !hasEscape((long) LONGS.get(bytes, index))) {
            index += Long.BYTES;
        }
        int sum = 0;
        for (; index < from + length; index++) {
            sum += ESCAPE_BYTES[bytes[index] & 0xff];
        }
        return sum;
    }

    /** Whether any of eight bytes is a control character, a quote or a backslash. */
    private static boolean hasEscape(long word) {
        return hasBelow(word, ' ') || hasBelow(word ^ (EACH_BYTE * '"'), 1) || hasBelow(word ^ (EACH_BYTE * '\\'), 1);
    }

    private static boolean hasBelow(long word, int limit) {
        return ((word - EACH_BYTE * limit) & ~word & (EACH_BYTE << 7)) != 0;
    }
}
