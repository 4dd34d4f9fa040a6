package io.tallyhouse.query.engine.child;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A table's file of which the worker has fetched only some blocks. A map beside it has a byte for each block, which is set
 * once the block has been written. Blocks are never taken away, so a reader needs no lock.
 */
public final class SparseInput {
    /** Elsewhere the child cannot see DuckDB's reads, so files are fetched whole. */
    public static final boolean IS_SUPPORTED = System.getProperty("os.name").equals("Linux");

    public static final String SUFFIX = ".sparse";
    public static final int BLOCK_BYTES = 4096;
    public static final int MAX_RANGE_BYTES = 2 << 20;

    private SparseInput() {}

    public static Path mapOf(Path input) {
        return Path.of(input + ".map");
    }

    /** From the first to the last of the blocks that these bytes need and that are not there. */
    public static Optional<InputRange> missing(Path input, long offset, int length) throws IOException {
        long firstBlock = offset / BLOCK_BYTES;
        byte[] present = new byte[(int) (Math.ceilDiv(offset + length, BLOCK_BYTES) - firstBlock)];
        try (RandomAccessFile map = new RandomAccessFile(mapOf(input).toFile(), "r")) {
            map.seek(firstBlock);
            map.readFully(present);
        }
        int first = Bytes.indexOf(present, (byte) 0);
        return first < 0
                ? Optional.empty()
                : Optional.of(InputRange.newBuilder()
                        .setInput(input.getFileName().toString())
                        .setOffset((firstBlock + first) * BLOCK_BYTES)
                        .setLength((Bytes.lastIndexOf(present, (byte) 0) + 1 - first) * BLOCK_BYTES)
                        .build());
    }
}
