package io.tallyhouse.data.history;

import com.google.protobuf.ByteString;
import io.airlift.compress.lz4.Lz4Compressor;
import io.airlift.compress.lz4.Lz4Decompressor;
import io.tallyhouse.model.catalog.PackedSnapshots;
import java.util.Arrays;
import java.util.List;

/**
 * Compresses encoded snapshots, which are much alike. A shard sends a history in this form, and a node keeps it so. It reuses its
 * buffers, so it is for one thread.
 */
public final class SnapshotPacker {
    /** Larger blocks compress better, but each reply unpacks and writes one at each end of the history. All nodes must agree on it. */
    public static final int BLOCK_SNAPSHOTS = 64;

    private final Lz4Compressor compressor = new Lz4Compressor();
    private byte[] input = {};
    private byte[] output = {};

    /** How many of a line's snapshots are in blocks. The newest never is. */
    public static int packedAmong(int snapshots) {
        return Math.max(0, snapshots - 1) / BLOCK_SNAPSHOTS * BLOCK_SNAPSHOTS;
    }

    public PackedSnapshots pack(List<ByteString> snapshots) {
        PackedSnapshots.Builder packed = PackedSnapshots.newBuilder();
        int size = 0;
        for (ByteString snapshot : snapshots) {
            if (snapshot.size() > input.length - size) {
                input = Arrays.copyOf(input, Math.max(16 << 10, 2 * size + snapshot.size()));
            }
            snapshot.copyTo(input, size);
            size += snapshot.size();
            packed.addLengths(snapshot.size());
        }
        if (output.length < compressor.maxCompressedLength(size)) {
            output = new byte[compressor.maxCompressedLength(input.length)];
        }
        int length = compressor.compress(input, 0, size, output, 0, output.length);
        return packed.setLz4(ByteString.copyFrom(output, 0, length)).build();
    }

    /** The snapshots end to end. */
    public static byte[] unpack(PackedSnapshots packed) {
        int size = 0;
        for (int index = 0; index < packed.getLengthsCount(); index++) {
            size += packed.getLengths(index);
        }
        byte[] lz4 = packed.getLz4().toByteArray();
        byte[] bytes = new byte[size];
        new Lz4Decompressor().decompress(lz4, 0, lz4.length, bytes, 0, size);
        return bytes;
    }
}
