package io.tallyhouse.catalog.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.airlift.compress.lz4.Lz4Compressor;
import io.airlift.compress.lz4.Lz4Decompressor;
import io.tallyhouse.catalog.protocol.tables.PackedSnapshots;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import java.util.ArrayList;
import java.util.List;

/**
 * Compresses the history that a load fetches. Its snapshots are much alike, and on its way to another node a reply is signed twice
 * and copied about six times, ahead of the commits on the same connection.
 */
public final class SnapshotPacking {
    private static final int FEW_BYTES = 8 << 10;

    private SnapshotPacking() {}

    public static void add(List<ByteString> snapshots, TableReply.Builder reply) {
        int bytes = 0;
        for (ByteString snapshot : snapshots) {
            bytes += snapshot.size();
        }
        if (bytes <= FEW_BYTES) {
            reply.addAllSnapshots(snapshots);
            return;
        }
        PackedSnapshots.Builder packed = reply.getPackedSnapshotsBuilder();
        byte[] plain = new byte[bytes];
        int used = 0;
        for (ByteString snapshot : snapshots) {
            snapshot.copyTo(plain, used);
            used += snapshot.size();
            packed.addLengths(snapshot.size());
        }
        Lz4Compressor compressor = new Lz4Compressor();
        byte[] output = new byte[compressor.maxCompressedLength(bytes)];
        int length = compressor.compress(plain, 0, bytes, output, 0, output.length);
        packed.setLz4(UnsafeByteOperations.unsafeWrap(output, 0, length));
    }

    /** The reply's snapshots, whether or not they were packed. */
    public static List<ByteString> snapshots(TableReply reply) {
        if (!reply.hasPackedSnapshots()) {
            return reply.getSnapshotsList();
        }
        PackedSnapshots packed = reply.getPackedSnapshots();
        int bytes = 0;
        for (int index = 0; index < packed.getLengthsCount(); index++) {
            bytes += packed.getLengths(index);
        }
        byte[] input = packed.getLz4().toByteArray();
        byte[] plain = new byte[bytes];
        new Lz4Decompressor().decompress(input, 0, input.length, plain, 0, bytes);
        List<ByteString> snapshots = new ArrayList<>(packed.getLengthsCount());
        int from = 0;
        for (int index = 0; index < packed.getLengthsCount(); index++) {
            snapshots.add(UnsafeByteOperations.unsafeWrap(plain, from, packed.getLengths(index)));
            from += packed.getLengths(index);
        }
        return snapshots;
    }
}
