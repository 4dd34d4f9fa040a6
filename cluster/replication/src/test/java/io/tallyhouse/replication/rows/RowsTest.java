package io.tallyhouse.replication.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.MemoryRows;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.WritableRows;
import io.tallyhouse.replication.wire.Batch;
import io.tallyhouse.replication.wire.Entry;
import io.tallyhouse.replication.wire.Members;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.runtime.tombstones.Tombstones;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The rows on RocksDB must behave as the ones in memory do, on which other modules' tests rely. */
class RowsTest {
    private static final byte[] END = {(byte) 0xFF, 1};
    private static final byte[] KEY_BYTES = {0, 0x50, (byte) 0xA0, Rows.BULKY};

    @TempDir
    Path directory;

    private final SimpleMeterRegistry metrics = new SimpleMeterRegistry();
    private RocksTuning tuning;
    private RowStore store;

    @BeforeEach
    void open() {
        tuning = new RocksTuning(Settings.DEFAULTS, metrics);
        RowStore.create(directory, tuning, Members.getDefaultInstance());
        store = RowStore.open(directory, tuning);
    }

    @AfterEach
    void close() {
        store.closeNow();
        tuning.close();
    }

    @Test
    void aCheckGivesWayToAStop() {
        try (RowSnapshot _ = store.snapshot()) {
            var _ = store.close(_ -> {});

            assertThatThrownBy(store::verify).hasMessageContaining("has stopped");
        }
    }

    @Test
    void randomCommandsSeeTheSameRowsInBoth() {
        MemoryRows model = new MemoryRows();
        for (int seed = 0; seed < 1000; seed++) {
            Random forModel = new Random(seed);
            Random forStore = new Random(seed);
            assertThat(apply(rows -> exercise(rows, forStore)))
                    .as("seed %d", seed)
                    .isEqualTo(exercise(model, forModel));
            if (seed % 200 == 0) {
                store.flush(_ -> {});
            }
        }
        try (RowSnapshot snapshot = store.snapshot()) {
            assertThat(snapshot.read(rows -> ByteString.copyFromUtf8(listing(rows)))
                            .toStringUtf8())
                    .isEqualTo(listing(model));
        }
    }

    @Test
    void commandsAndQueriesStepOverDeletedRowsOnceAndStillFindNewOnes() {
        apply(rows -> {
            IntStream.range(0, 200).forEach(key -> rows.delete(new byte[] {(byte) key}));
            return "";
        });
        try (RowSnapshot empty = store.snapshot()) {
            assertThat(empty.read(rows -> ByteString.copyFromUtf8(listing(rows))))
                    .isEmpty();
            assertThat(apply(RowsTest::listing)).isEmpty();
            apply(rows -> put(rows, 100));
            store.flush(_ -> {});

            assertThat(empty.read(rows -> ByteString.copyFromUtf8(listing(rows))))
                    .isEmpty();
            assertThat(metrics.get(Tombstones.COUNTER).counter().count()).isEqualTo(200);
            assertThat(apply(RowsTest::listing)).isEqualTo("64=64 ");
        }
    }

    @Test
    void noFilterHidesARow() {
        MemoryRows model = new MemoryRows();
        for (int seed = 0; seed < 600; seed++) {
            Random forModel = new Random(seed);
            Random forStore = new Random(seed);
            int round = seed;
            assertThat(apply(rows -> lookUpLongKeys(rows, round, forStore)))
                    .as("seed %d", seed)
                    .isEqualTo(lookUpLongKeys(model, round, forModel));
            store.storeIfFull();
            if (seed % 150 == 0) {
                store.flush(_ -> {});
            }
        }
    }

    /** Neighbouring ranges fill, are emptied and fill again, and most look-ups fail. */
    private static String lookUpLongKeys(WritableRows rows, int round, Random random) {
        StringBuilder seen = new StringBuilder();
        for (int i = 0; i < 200; i++) {
            byte[] key = new byte[Rows.RANGE_BYTES + 4];
            key[0] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
            key[Rows.RANGE_BYTES - 1] = (byte) random.nextInt(-1, 1);
            key[Rows.RANGE_BYTES] = (byte) random.nextInt();
            key[Rows.RANGE_BYTES + 1] = (byte) random.nextInt(key[0] == 0 ? 16 : 1);
            if (random.nextInt(8) > 0) {
                seen.append(rows.get(key) == null ? '-' : '+');
            } else if (round / 100 % 2 == 0) {
                rows.put(key, key);
            } else {
                rows.delete(key);
            }
        }
        return seen.toString();
    }

    @Test
    void aSnapshotShowsNoLaterCommand() {
        apply(rows -> put(rows, 1));
        try (RowSnapshot snapshot = store.snapshot()) {
            apply(rows -> put(rows, 2));
            assertThat(snapshot.read(rows -> ByteString.copyFromUtf8(listing(rows)))
                            .toStringUtf8())
                    .isEqualTo("01=01 ");
        }
    }

    @Test
    void aFailedCommandWritesNothing() {
        assertThatThrownBy(() -> apply(rows -> put(rows, 1) + put(rows, 0xFF))).hasMessageContaining("reserved");
        assertThatThrownBy(() -> apply(RowsTest::listing)).hasMessageContaining("stopped");
        assertThatThrownBy(store::snapshot).hasMessageContaining("stopped");
        store.flush(index -> assertThat(index).isZero());
        store.closeNow();
        store = RowStore.open(directory, tuning);

        assertThat(store.applied().getIndex()).isZero();
        assertThat(apply(RowsTest::listing)).isEmpty();
    }

    @Test
    void aGapInTheEntriesIsRefused() {
        assertThatThrownBy(() -> store.apply(Entry.newBuilder().setIndex(2).build(), machine(_ -> "")))
                .hasMessageContaining("cannot follow");
    }

    private String apply(Function<WritableRows, String> command) {
        Entry entry = Entry.newBuilder()
                .setIndex(store.applied().getIndex() + 1)
                .setBatch(Batch.newBuilder().addCommands(ByteString.EMPTY))
                .build();
        String reply = store.apply(entry, machine(command)).getFirst().toStringUtf8();
        store.storeIfFull();
        return reply;
    }

    private static StateMachine machine(Function<WritableRows, String> command) {
        return new StateMachine() {
            @Override
            public ByteString apply(ByteString ignored, LogPosition position, WritableRows rows) {
                return ByteString.copyFromUtf8(command.apply(rows));
            }

            @Override
            public ByteString query(ByteString query, LogPosition position, Rows rows) {
                throw new UnsupportedOperationException();
            }
        };
    }

    private static String exercise(WritableRows rows, Random random) {
        StringBuilder seen = new StringBuilder();
        // Most commands never scan, so that their writes wait on the heap across entries.
        int kinds = random.nextInt(4) == 0 ? 6 : 5;
        for (int i = 0; i < 30; i++) {
            switch (random.nextInt(kinds)) {
                case 0, 1, 2 -> rows.put(key(random), key(random));
                case 3 -> rows.delete(key(random));
                case 4 -> seen.append(Arrays.toString(rows.get(key(random))));
                default -> walk(rows, random, seen);
            }
        }
        return seen.toString();
    }

    /** Deletes and overwrites the row under the cursor, as maintenance does. Some ranges are empty or inverted. */
    private static void walk(WritableRows rows, Random random, StringBuilder seen) {
        try (Rows.Cursor cursor = rows.scan(key(random), random.nextInt(4) == 0 ? END : key(random))) {
            while (cursor.valid()) {
                switch (random.nextInt(8)) {
                    case 0 -> rows.delete(cursor.key());
                    case 1 -> rows.put(cursor.key(), key(random));
                    default -> seen.append(Arrays.toString(cursor.value()));
                }
                seen.append(Arrays.toString(cursor.key()));
                if (random.nextInt(5) == 0) {
                    cursor.seek(key(random));
                }
                if (cursor.valid()) {
                    cursor.next();
                }
            }
        }
    }

    private static byte[] key(Random random) {
        byte[] key = new byte[random.nextInt(4)];
        for (int i = 0; i < key.length; i++) {
            key[i] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
        }
        return key;
    }

    private static String put(WritableRows rows, int key) {
        rows.put(new byte[] {(byte) key}, new byte[] {(byte) key});
        return "";
    }

    private static String listing(Rows rows) {
        StringBuilder listing = new StringBuilder();
        try (Rows.Cursor cursor = rows.scan(new byte[0], END)) {
            for (; cursor.valid(); cursor.next()) {
                listing.append(HexFormat.of().formatHex(cursor.key()))
                        .append('=')
                        .append(HexFormat.of().formatHex(cursor.value()))
                        .append(' ');
            }
        }
        return listing.toString();
    }
}
