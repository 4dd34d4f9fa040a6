package io.tallyhouse.replication.rows;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.WritableRows;
import io.tallyhouse.replication.wire.Batch;
import io.tallyhouse.replication.wire.Entry;
import io.tallyhouse.replication.wire.ExportCommand;
import io.tallyhouse.replication.wire.Members;
import io.tallyhouse.replication.wire.Rebuild;
import io.tallyhouse.replication.wire.RowChanges;
import io.tallyhouse.runtime.Settings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A follower that takes its leader's rows must end as one that has run the commands, with the same replies. */
class TakenRowsTest {
    private static final StateMachine MACHINE = new Scribbler();

    private final RocksTuning tuning = new RocksTuning(Settings.DEFAULTS, new SimpleMeterRegistry());
    private final Random random = new Random(1);
    private final List<Entry> log = new ArrayList<>();
    private final List<List<ByteString>> replies = new ArrayList<>();
    private RowStore leader;
    private RowStore follower;

    @BeforeEach
    void open(@TempDir Path directory) {
        leader = create(directory.resolve("leader"));
        follower = create(directory.resolve("follower"));
    }

    @AfterEach
    void close() {
        leader.closeNow();
        follower.closeNow();
        tuning.close();
    }

    @Test
    void runsThatAreTakenWholeOrInPartOrLostLeaveTheSameRows() {
        for (int run = 0; run < 100; run++) {
            RowChanges changes = nextRun();
            if (random.nextInt(4) == 0) {
                continue;
            }
            long takenAfter = random.nextBoolean()
                    ? changes.getAfterIndex()
                    : random.nextLong(changes.getAfterIndex(), log.size());
            while (follower.applied().getIndex() < takenAfter) {
                int next = (int) follower.applied().getIndex();
                assertThat(follower.apply(log.get(next), MACHINE)).isEqualTo(replies.get(next));
                follower.storeIfFull();
            }

            assertThat(take(changes)).contains(replies.subList((int) takenAfter, log.size()));
            assertThat(follower.applied()).isEqualTo(leader.applied());
            assertThat(everything(follower)).isEqualTo(everything(leader));
        }
    }

    @Test
    void aRunIsNotTakenAfterAGap() {
        nextRun();

        assertNotTaken(nextRun());
    }

    @Test
    void aRunOfAnotherHistoryIsNotTaken() {
        RowChanges changes = nextRun();
        log.add(log.removeLast().toBuilder().setTerm(2).build());

        assertNotTaken(changes);
    }

    static Stream<UnaryOperator<Entry.Builder>> moreThanRows() {
        ByteString checkpoint = ByteString.fromHex("ff6578")
                .concat(ExportCommand.newBuilder()
                        .setId(1)
                        .setTakeCheckpointMs(1)
                        .build()
                        .toByteString());
        return Stream.of(
                entry -> entry.setRebuild(Rebuild.newBuilder().setGeneration(1)),
                entry -> entry.setBatch(Batch.newBuilder().setAfterBackup(true)),
                entry -> entry.setBatch(Batch.newBuilder().addCommands(checkpoint)));
    }

    @ParameterizedTest
    @MethodSource("moreThanRows")
    void anEntryThatChangesMoreThanRowsIsRunByEachReplica(UnaryOperator<Entry.Builder> kind) {
        assertThat(lead(kind.apply(Entry.newBuilder()))).isEmpty();
        RowChanges changes = nextRun();
        assertNotTaken(changes);

        follower.apply(log.getFirst(), MACHINE);

        assertThat(take(changes)).isPresent();
    }

    @Test
    void aQuietGroupSharesNothing() {
        for (long second = 1; second < 200; second++) {
            assertThat(lead(Entry.newBuilder().setBatch(commands().setLogTimeMs(1000 * second))))
                    .isEmpty();
        }
    }

    private void assertNotTaken(RowChanges changes) {
        assertThat(take(changes)).isEmpty();
        assertThat(follower.applied().getIndex()).isZero();
        assertThat(everything(follower)).isEmpty();
    }

    private Optional<List<List<ByteString>>> take(RowChanges changes) {
        return follower.take(changes, log.subList((int) follower.applied().getIndex(), log.size()), MACHINE);
    }

    private RowChanges nextRun() {
        return Stream.generate(() -> lead(Entry.newBuilder().setBatch(commands())))
                .limit(1000)
                .flatMap(Optional::stream)
                .findFirst()
                .orElseThrow()
                .build();
    }

    private Optional<RowChanges.Builder> lead(Entry.Builder entry) {
        log.add(entry.setIndex(log.size() + 1).setTerm(1).build());
        replies.add(leader.apply(log.getLast(), MACHINE));
        return leader.storeAndShareIfFull();
    }

    private Batch.Builder commands() {
        Batch.Builder batch = Batch.newBuilder().setLogTimeMs(log.size());
        random.ints(random.nextInt(4)).forEach(seed -> batch.addCommands(ByteString.copyFromUtf8("" + seed)));
        return batch;
    }

    private RowStore create(Path directory) {
        RowStore.create(directory, tuning, Members.getDefaultInstance());
        return RowStore.open(directory, tuning);
    }

    private static String everything(RowStore store) {
        try (RowSnapshot snapshot = store.snapshot()) {
            return snapshot.read(rows -> MACHINE.query(ByteString.EMPTY, new LogPosition(0, 0, 0), rows))
                    .toStringUtf8();
        }
    }

    /** Each write depends on a read, of keys that are cached, filtered or bulky. */
    private static final class Scribbler implements StateMachine {
        @Override
        public ByteString apply(ByteString command, LogPosition position, WritableRows rows) {
            Random random = new Random(Integer.parseInt(command.toStringUtf8()));
            StringBuilder seen = new StringBuilder();
            for (int step = 0; step < 5; step++) {
                seen.append(Arrays.toString(rows.get(key(random))));
                if (random.nextInt(3) == 0) {
                    rows.delete(key(random));
                } else {
                    rows.put(
                            key(random),
                            Arrays.copyOf(new byte[] {(byte) seen.toString().hashCode()}, step));
                }
            }
            return ByteString.copyFromUtf8(seen.toString());
        }

        @Override
        public ByteString query(ByteString query, LogPosition position, Rows rows) {
            StringBuilder all = new StringBuilder();
            for (Rows.Cursor row = rows.scan(new byte[0], new byte[] {(byte) 0xFF}); row.valid(); row.next()) {
                all.append(Arrays.toString(row.key())).append(Arrays.toString(row.value()));
            }
            return ByteString.copyFromUtf8(all.toString());
        }

        private static byte[] key(Random random) {
            byte[] key = new byte[random.nextBoolean() ? 2 : Rows.RANGE_BYTES + 4];
            key[0] = random.nextBoolean() ? Rows.BULKY : 0;
            key[key.length - 1] = (byte) random.nextInt();
            return key;
        }
    }
}
