package io.tallyhouse.catalog.machine.files;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Where a file's entry sorts within its table: deletes before data, then by spec and partition, then in the order of
 * adding. It stays the same when the file is removed, so a listing can be resumed across any commit.
 */
public final class EntryKeys {
    public static final int DELETES = 0;
    public static final int DATA = 1;

    /** The length of the adding snapshot and the ordinal, which end the key. */
    private static final int ORIGIN_BYTES = Long.BYTES + Integer.BYTES;

    private static final int UNPARTITIONED = 0;
    private static final int PARTITIONED = 1;
    private static final int SPEC_OFFSET = 2;

    private EntryKeys() {}

    public static byte[] of(FileEntry file) {
        return partition(file)
                .addLong(file.getAddedSnapshot())
                .addInt(file.getOrdinal())
                .bytes();
    }

    /** All unpartitioned specs share one prefix, since their equality deletes apply to the whole table. */
    public static Key partition(int group, int specId, ByteString partition) {
        return partition.isEmpty()
                ? new Key().addByte(group).addByte(UNPARTITIONED)
                : spec(group, specId).add(partition.toByteArray());
    }

    static Key spec(int group, int specId) {
        return new Key().addByte(group).addByte(PARTITIONED).addInt(specId);
    }

    public static byte[] partitionPrefix(byte[] entryKey) {
        return Arrays.copyOf(entryKey, entryKey.length - ORIGIN_BYTES);
    }

    public static long addedSnapshot(byte[] entryKey) {
        return Key.longAt(entryKey, entryKey.length - ORIGIN_BYTES);
    }

    /** The adding snapshot and the ordinal, which order files as they were added. */
    public static byte[] origin(byte[] entryKey) {
        return Key.tail(entryKey, entryKey.length - ORIGIN_BYTES);
    }

    static int ordinal(byte[] entryKey) {
        return Key.intAt(entryKey, entryKey.length - Integer.BYTES);
    }

    /** The key of another file in the same partition. */
    static byte[] withOrigin(byte[] entryKey, long addedSnapshot, int ordinal) {
        byte[] other = entryKey.clone();
        ByteBuffer.wrap(other, other.length - ORIGIN_BYTES, ORIGIN_BYTES)
                .putLong(addedSnapshot)
                .putInt(ordinal);
        return other;
    }

    public static int compareOrigins(byte[] left, byte[] right) {
        return Arrays.compareUnsigned(
                left, left.length - ORIGIN_BYTES, left.length, right, right.length - ORIGIN_BYTES, right.length);
    }

    public static byte[] partitionPrefix(FileEntry file) {
        return partition(file).bytes();
    }

    private static Key partition(FileEntry file) {
        return partition(file.getKind() == FileKind.DATA ? DATA : DELETES, file.getSpecId(), file.getPartition());
    }

    public static int group(byte[] partitionPrefix) {
        return partitionPrefix[0];
    }

    public static boolean isPartitioned(byte[] partitionPrefix) {
        return partitionPrefix[1] == PARTITIONED;
    }

    public static int specId(byte[] partitionPrefix) {
        return Key.intAt(partitionPrefix, SPEC_OFFSET);
    }

    static ByteString partitionValues(byte[] partitionPrefix) {
        return ByteString.copyFrom(Key.tail(partitionPrefix, SPEC_OFFSET + Integer.BYTES));
    }
}
