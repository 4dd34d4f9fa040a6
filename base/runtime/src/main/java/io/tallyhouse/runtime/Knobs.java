package io.tallyhouse.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** An experiment's switches, which change while the nodes run: journal/design/write-cpu-account.md. */
public enum Knobs {
    HTTP,
    RAFT_TICK,
    SPARE_GAP,
    STORE_TICK,
    SYNC_PHASE,
    APPLIER,
    GATHER,
    LEADER_RIDE;

    public static final Map<String, Object> LOOPS = new ConcurrentHashMap<>();
    private static final ByteBuffer VALUES = map();

    public int get() {
        return VALUES.getInt(4 * ordinal());
    }

    public static long untilTick(long periodMicros, long phaseMicros) {
        return 1000 * periodMicros - Math.floorMod(Instant.now().getNano() - 1000 * phaseMicros, 1000 * periodMicros);
    }

    private static ByteBuffer map() {
        if (System.getenv("KNOBS") == null) {
            return ByteBuffer.allocate(256);
        }
        try (FileChannel file = FileChannel.open(Path.of(System.getenv("KNOBS")))) {
            return file.map(FileChannel.MapMode.READ_ONLY, 0, 256);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }
}
