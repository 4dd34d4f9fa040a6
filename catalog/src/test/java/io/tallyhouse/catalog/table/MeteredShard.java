package io.tallyhouse.catalog.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.catalog.machine.ShardMachine;
import io.tallyhouse.catalog.machine.dispatch.TableMachine;
import io.tallyhouse.catalog.machine.home.HomeMachine;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.WritableRows;
import io.tallyhouse.replication.rows.RocksTuning;
import io.tallyhouse.replication.rows.RowSnapshot;
import io.tallyhouse.replication.rows.RowStore;
import io.tallyhouse.replication.wire.Batch;
import io.tallyhouse.replication.wire.Entry;
import io.tallyhouse.replication.wire.Members;
import io.tallyhouse.runtime.Settings;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One replica on real RocksDB, on the caller's thread and clock, which counts what each kind of request costs it. */
final class MeteredShard implements Groups, AutoCloseable {
    static final class Cost {
        long requests;
        long cpuNanos;
        long gets;
        long seeks;
        long rowsScanned;
        long writes;
        long bytesWritten;
    }

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    final Map<String, Cost> costs = new TreeMap<>();
    private final StateMachine machine = new ShardMachine(new TableMachine(), new HomeMachine());
    private final long startWallMs = Instant.now().toEpochMilli();
    private final RocksTuning databases;
    private final RowStore store;
    private String phase = "";
    private Cost current = new Cost();
    private long logTimeMs;

    MeteredShard(Path directory, Settings settings) {
        databases = new RocksTuning(settings, new SimpleMeterRegistry());
        RowStore.create(directory, databases, Members.getDefaultInstance());
        store = RowStore.open(directory, databases);
    }

    void enter(String name) {
        phase = name;
    }

    void advanceTo(long timeMs) {
        logTimeMs = timeMs;
        databases.tidy();
    }

    long logTimeMs() {
        return logTimeMs;
    }

    long wallTimeMs() {
        return startWallMs + logTimeMs;
    }

    long sizeBytes() {
        return store.sizeBytes();
    }

    @Override
    public Level level() {
        return Level.NEWEST;
    }

    @Override
    public CompletableFuture<ByteString> propose(int group, ByteString command) {
        Entry entry = Entry.newBuilder()
                .setIndex(store.applied().getIndex() + 1)
                .setBatch(Batch.newBuilder()
                        .setLogTimeMs(logTimeMs)
                        .setWallTimeMs(wallTimeMs())
                        .addCommands(ByteString.copyFrom(command.toByteArray())))
                .build();
        return metered(phase + ", applying", () -> {
            ByteString reply = store.apply(entry, new CountingMachine()).getFirst();
            store.storeIfFull();
            return reply;
        });
    }

    @Override
    public CompletableFuture<ByteString> query(int group, ByteString query) {
        LogPosition position = new LogPosition(store.applied().getIndex(), logTimeMs, wallTimeMs());
        try (RowSnapshot rows = metered("storing before reads", store::snapshot).join()) {
            return metered(
                    phase + ", reading", () -> rows.read(view -> new CountingMachine().query(query, position, view)));
        }
    }

    @Override
    public Optional<String> leader(int group) {
        return Optional.of("here");
    }

    @Override
    public Set<Integer> ledHere() {
        return Set.of(1);
    }

    @Override
    public void close() {
        store.closeNow();
        databases.close();
    }

    private <T> CompletableFuture<T> metered(String name, Supplier<T> request) {
        current = costs.computeIfAbsent(name, _ -> new Cost());
        long startNanos = THREADS.getCurrentThreadCpuTime();
        T result = request.get();
        current.cpuNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
        current.requests++;
        return CompletableFuture.completedFuture(result);
    }

    private final class CountingMachine implements StateMachine {
        @Override
        public ByteString apply(ByteString command, LogPosition position, WritableRows rows) {
            return machine.apply(command, position, new CountingRows(rows));
        }

        @Override
        public ByteString query(ByteString query, LogPosition position, Rows rows) {
            return machine.query(query, position, new CountingRows(rows));
        }
    }

    private final class CountingRows implements WritableRows {
        private final Rows rows;

        CountingRows(Rows rows) {
            this.rows = rows;
        }

        @Override
        public byte @Nullable [] get(byte[] key) {
            current.gets++;
            return rows.get(key);
        }

        @Override
        public Cursor scan(byte[] from, byte[] to) {
            current.seeks++;
            return new CountingCursor(rows.scan(from, to));
        }

        @Override
        public void put(byte[] key, byte[] value) {
            current.writes++;
            current.bytesWritten += key.length + value.length;
            ((WritableRows) rows).put(key, value);
        }

        @Override
        public <T extends MessageLite> @Nullable T get(byte[] key, Parser<T> parser) {
            current.gets++;
            return rows.get(key, parser);
        }

        @Override
        public void put(byte[] key, MessageLite value) {
            current.writes++;
            current.bytesWritten += key.length + value.getSerializedSize();
            ((WritableRows) rows).put(key, value);
        }

        @Override
        public <T> T wholeOr(Function<WritableRows, T> work, Supplier<T> instead) {
            return ((WritableRows) rows).wholeOr(draft -> work.apply(new CountingRows(draft)), instead);
        }

        @Override
        public void delete(byte[] key) {
            current.writes++;
            current.bytesWritten += key.length;
            ((WritableRows) rows).delete(key);
        }
    }

    private final class CountingCursor implements Rows.Cursor {
        private final Rows.Cursor cursor;

        CountingCursor(Rows.Cursor cursor) {
            this.cursor = cursor;
        }

        @Override
        public boolean valid() {
            return cursor.valid();
        }

        @Override
        public byte[] key() {
            return cursor.key();
        }

        @Override
        public byte[] value() {
            return cursor.value();
        }

        @Override
        public void next() {
            current.rowsScanned++;
            cursor.next();
        }

        @Override
        public void seek(byte[] key) {
            current.seeks++;
            cursor.seek(key);
        }

        @Override
        public void close() {
            cursor.close();
        }
    }
}
