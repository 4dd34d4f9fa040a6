package io.tallyhouse.store;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tallyhouse.store.agreement.Holders;
import io.tallyhouse.store.agreement.Peers;
import io.tallyhouse.store.agreement.StagedBytes;
import io.tallyhouse.store.disk.Blocks;
import io.tallyhouse.store.format.Payload;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Write;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;

/** Reads a stream to its end, checksumming it, and stages it for a set of nodes. */
public final class Uploader {
    /** Objects up to this size travel inside their proposal and go into a pack. */
    public static final int PACKED_BYTES = 256 << 10;

    private static final class Sums {
        final Hasher sha256 = Hashing.sha256().newHasher();
        final CRC32C crc32c = new CRC32C();

        byte[] add(byte[] chunk) {
            sha256.putBytes(chunk);
            crc32c.update(chunk);
            return chunk;
        }
    }

    private final Peers peers;
    private final InstantSource clock;

    public Uploader(Peers peers, InstantSource clock) {
        this.peers = peers;
        this.clock = clock;
    }

    public StagedBytes stage(String key, InputStream content, Holders holders) {
        return stage(key, content, holders, false);
    }

    /** For the bytes of a write that too few have voted for. */
    public StagedBytes stageToComplete(String key, InputStream content, Holders holders) {
        return stage(key, content, holders, true);
    }

    private StagedBytes stage(String key, InputStream content, Holders holders, boolean completing) {
        byte[] first = readChunk(content);
        if (first.length <= PACKED_BYTES) {
            return stageInline(key, first);
        }
        Sums sums = new Sums();
        Transfer transfer = new Transfer(peers, key, holders, completing);
        try {
            long size = transfer.send(sums.add(first), () -> sums.add(readChunk(content)));
            return new StagedBytes(describe(size, sums), transfer.payload(), transfer.deliveries());
        } catch (RuntimeException failure) {
            discard(transfer.payload(), transfer.deliveries());
            throw failure;
        }
    }

    /** For at most {@link #PACKED_BYTES}. It sends nothing, and so never blocks. */
    StagedBytes stageInline(String key, byte[] content) {
        Sums sums = new Sums();
        Payload payload = Payload.newBuilder()
                .setBlocks(Blocks.frame(key, 0, sums.add(content)))
                .build();
        return new StagedBytes(describe(content.length, sums), payload, Map.of());
    }

    /** Frees what no vote claims. Best effort: a node drops an idle upload by itself. */
    public void discard(StagedBytes staged) {
        discard(staged.payload(), staged.lastUses());
    }

    private void discard(Payload payload, Map<String, ? extends CompletableFuture<?>> lastUses) {
        Request request =
                Request.newBuilder().setDiscardUpload(payload.getUpload()).build();
        lastUses.forEach((node, lastUse) -> {
            var _ = lastUse.handle((_, _) -> node).thenCompose(_ -> peers.call(node, request));
        });
    }

    private Write describe(long size, Sums sums) {
        return Write.newBuilder()
                .setSize(size)
                .setWrittenAtMs(clock.millis())
                .setCrc32C((int) sums.crc32c.getValue())
                .setSha256(ByteString.copyFrom(sums.sha256.hash().asBytes()))
                .build();
    }

    private static byte[] readChunk(InputStream content) {
        try {
            return content.readNBytes(Blocks.CHUNK_BYTES);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }
}
