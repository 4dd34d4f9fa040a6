package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.EventsTable.assertRefused;
import static io.tallyhouse.catalog.table.EventsTable.draft;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.shard.ShardClient;
import io.tallyhouse.catalog.client.shard.SplitDriver;
import io.tallyhouse.catalog.machine.ShardMachine;
import io.tallyhouse.catalog.machine.dispatch.TableMachine;
import io.tallyhouse.catalog.machine.home.HomeMachine;
import io.tallyhouse.catalog.machine.rows.Rebuilds;
import io.tallyhouse.catalog.machine.rows.ShardRowKind;
import io.tallyhouse.catalog.machine.rows.ShardTenants;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.tables.Census;
import io.tallyhouse.catalog.protocol.tables.SplitStep;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Inventory;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Pin;
import io.tallyhouse.model.catalog.Pins;
import io.tallyhouse.model.catalog.Retention;
import io.tallyhouse.model.catalog.ShardSplit;
import io.tallyhouse.model.catalog.ShardSplit.Stage;
import io.tallyhouse.model.catalog.ShardSplits;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Upkeep;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.MemoryGroups;
import io.tallyhouse.replication.MemoryRows;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables that move to a new shard while they are used, and shards that are rebuilt from before or amid that. */
final class ShardSplitTest {
    private static final Duration LEASE = Duration.ofMinutes(10);

    private final MemoryCatalog memory = new MemoryCatalog(Settings.DEFAULTS);
    private final MemorySplits map = memory.splits();
    private final List<EventsTable> tables = Stream.generate(() -> new EventsTable(memory, EventsTable.keepingLast(2)))
            .limit(12)
            .toList();
    private final Map<EventsTable, List<String>> written = new HashMap<>();
    private int files;

    @Test
    void twoHalvesHoldExactlyTheRowsOfTheWhole() {
        for (EventsTable table : tables) {
            append(table);
            attach(table, 100);
            table.catalog.pins().heldBy("reader", 100).pin(table.ref, OptionalLong.empty(), LEASE);
            table.catalog.pins().hold(table.ref, OptionalLong.empty());
            table.redefine(next -> next.putTags("kept", 1).putProperties("large", "x".repeat(600_000)));
        }
        memory.drop(tables.getFirst().id);
        Map<ByteString, ByteString> whole = rowsThatAreShared(1);
        Census before = memory.census(1);
        List<String> objects = storedKeys();

        ShardSplit split = map.split(1);

        Map<ByteString, ByteString> kept = rowsThatAreShared(1);
        Map<ByteString, ByteString> moved = rowsThatAreShared(split.getChild());
        assertThat(kept).isNotEmpty().doesNotContainKeys(moved.keySet().toArray(ByteString[]::new));
        kept.putAll(moved);
        assertThat(kept.equals(whole)).isTrue();
        before.getAllFields().forEach((count, value) -> {
            if (value instanceof Long sum) {
                assertThat((Long) memory.census(1).getField(count)
                                + (Long) memory.census(split.getChild()).getField(count))
                        .as(count.getName())
                        .isEqualTo(sum);
            }
        });
        assertThat(storedKeys()).isEqualTo(objects);
        EventsTable mover = moving(split).getLast();
        assertRefused(
                Failure.UNAVAILABLE,
                "pins-per-shard",
                () -> mover.catalog
                        .pins()
                        .heldBy("reader", moving(split).size())
                        .pin(mover.ref, OptionalLong.empty(), LEASE));
        mover.catalog.pins().heldBy("reader", moving(split).size() + 1).pin(mover.ref, OptionalLong.empty(), LEASE);
    }

    /** Between any two steps the tables are used, and a step that was sent long ago may arrive again. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void everyWriteDuringThreeSplitsIsKeptAndAllGarbageGoes(long seed) {
        Random random = new Random(seed);
        tables.forEach(this::append);
        List<Runnable> sent = new ArrayList<>();
        Groups disturbed = beforeEachCommand(again -> {
            sent.add(again);
            for (int steps = random.nextInt(3); steps > 0; steps--) {
                EventsTable table = tables.get(random.nextInt(tables.size()));
                memory.advance(Duration.ofSeconds(1));
                switch (random.nextInt(5)) {
                    case 0 -> attach(table, 1 + random.nextInt(60_000));
                    case 1 -> replaceAll(table);
                    case 2 -> table.collect();
                    case 3 -> sent.get(random.nextInt(sent.size())).run();
                    default -> append(table);
                }
            }
            assertListedOnce();
        });
        for (int parent : List.of(1, MemoryCatalog.SHARDS + 1, 1)) {
            ShardSplit split = map.plan(parent);
            SplitDriver driver = new SplitDriver(new ShardClient(disturbed, map, Settings.DEFAULTS));
            for (int calls = 0; !driver.advance(split); calls++) {
                assertThat(calls).isLessThan(100);
            }
            assertWhole();
            map.finish(split);
            tables.forEach(this::append);
        }
        sent.forEach(Runnable::run);
        assertWhole();

        memory.lifecycle().deleteTenant(1, 1);
        for (int day = 0; day < 6; day++) {
            memory.advance(Duration.ofDays(1));
            tables.getFirst().collect();
        }
        assertThat(memory.lifecycle().deleteTenant(1, 1)).isTrue();
        assertThat(storedKeys()).isEmpty();
        assertThat(map.allShards())
                .allSatisfy(shard -> assertThat(rowsThatAreShared(shard)).isEmpty());
    }

    @Test
    void aPinAndARequestKeyLastJustAsLongInTheChild() {
        memory.advance(Duration.ofDays(3));
        ShardSplit split = map.plan(1);
        // Its own log time is then three days behind its parent's.
        memory.groups().host(split.getChild(), behind(Duration.ofDays(3)));
        EventsTable table = moving(split).getFirst();
        Commit.Builder keyed = Commit.newBuilder()
                .addKeys(EventsTable.key("once"))
                .addSnapshots(draft(Operation.APPEND, List.of(table.data("first"))));
        table.commit(keyed);
        Pin pin = table.catalog.pins().pin(table.ref, OptionalLong.empty(), LEASE);

        map.finish(split);

        assertThat(table.commit(keyed)).isEqualTo(1);
        assertThat(table.catalog.pins().list(new TableId(1, 1, 0), 0, 10))
                .extracting(Pins.Listed::table)
                .containsExactly(table.id);
        assertThat(table.catalog.pins().listOn(table.id, 0, 10)).hasSize(1);
        memory.advance(LEASE);
        assertThat(table.catalog.pins().find(table.id, pin.getNumber())).isEqualTo(pin);
        memory.advance(Duration.ofMillis(1));
        assertRefused(Failure.EXPIRED, "ended", () -> table.catalog.pins().find(table.id, pin.getNumber()));
    }

    @Test
    void aWriterFinishesAHandoverWhoseDriverHasDied() {
        tables.forEach(this::append);
        ShardSplit split = map.plan(1);
        driveUntil(split, SplitStep::hasServe);

        tables.forEach(this::append);

        assertWhole();
        assertThat(memory.census(split.getChild()).getTables())
                .isEqualTo(moving(split).size());
    }

    @Test
    void onlyTheMovingTablesWaitForTheTailAndAWriterCopiesItIfNobodyElseDoes() {
        ShardSplit split = map.plan(1);
        EventsTable mover = moving(split).getFirst();
        Runnable handOver = driveUntil(split, SplitStep::hasHandOver);
        append(mover);
        handOver.run();
        Instant start = memory.groups().clock().instant();

        tables.stream().filter(table -> !moving(split).contains(table)).forEach(this::append);
        assertThat(memory.groups().clock().instant()).isEqualTo(start);
        append(mover);

        assertThat(Duration.between(start, memory.groups().clock().instant()))
                .isBetween(Duration.ofMillis(1), Duration.ofMillis(100));
        assertWhole();
    }

    @Test
    void aHandoverThatComesAfterManyMoreWritesIsRefused() {
        ShardSplit split = map.plan(1);
        Runnable handOver = driveUntil(split, SplitStep::hasHandOver);
        EventsTable mover = moving(split).getFirst();
        IntStream.range(0, 2_100).forEach(_ -> append(mover));

        handOver.run();

        assertThat(map.driver().shards().share(1).getGiftsList()).isEmpty();
        map.finish(split);
        assertWhole();
    }

    @Test
    void writersThatOutrunTheCopyingWaitUntilItHasEnded() {
        ShardSplit split = map.plan(1);
        EventsTable mover = moving(split).getFirst();
        Groups outrun = proxy((command, _) -> {
            if (StoredMessages.parse(TableCommand.parser(), command.substring(1))
                    .getSplit()
                    .hasHandOver()) {
                try {
                    IntStream.range(0, 2_100).forEach(_ -> append(mover));
                } catch (RequestException waited) {
                    assertThat(waited).hasMessageContaining("waits for a split");
                    tables.stream()
                            .filter(table -> !moving(split).contains(table))
                            .forEach(this::append);
                }
                assertThat(files).as("commits before the handover").isLessThan(4_200);
            }
        });
        SplitDriver driver = new SplitDriver(new ShardClient(outrun, map, Settings.DEFAULTS));

        assertThat(IntStream.range(0, 5).anyMatch(_ -> driver.advance(split))).isTrue();

        append(mover);
        assertWhole();
    }

    @Test
    void aChildKnowsWhenItsParentWasLastRebuilt() {
        memory.groups().saveForRebuild(1).run();
        memory.advance(Duration.ofDays(2));

        ShardSplit split = map.split(1);

        assertThat(Rebuilds.floor(memory.census(split.getChild()))).isEqualTo(Rebuilds.floor(memory.census(1)));
    }

    @Test
    void aTenantThatIsDeletedDuringTheTailLosesItsMovedTablesToo() {
        ShardSplit split = map.plan(1);
        Runnable handOver = driveUntil(split, SplitStep::hasHandOver);
        memory.lifecycle().setTenantRetention(1, 1, 1, Retention.getDefaultInstance());
        memory.tidy();
        handOver.run();

        memory.lifecycle().deleteTenant(1, 1);
        memory.tidy();

        assertThat(memory.census(split.getChild()).getDroppedTables())
                .isEqualTo(moving(split).size());
    }

    @Test
    void aTableHasNoSecondUuidInTheChild() {
        ShardSplit split = map.split(1);
        TableId real = moving(split).getFirst().id;
        TableRef forged = TableRef.byId(new TableId(real.tenant(), split.getChild(), real.serial()));

        assertRefused(Failure.NO_SUCH_TABLE, "", () -> memory.catalog().tables().head(forged));
        assertThat(memory.catalog().inventory().tables(split.getChild(), Optional.empty(), 10))
                .isEmpty();
    }

    @Test
    void aChoreGoesOnForTablesThatASplitHasParted() {
        tables.forEach(this::append);
        map.copy(map.plan(1));

        assertThat(memory.catalog().upkeep().beginCompaction(ids(tables), LEASE))
                .extracting(Upkeep.CompactionStart::table)
                .isEqualTo(ids(tables));
    }

    @Test
    void aBackupsHoldGoesWithTheTables() {
        memory.backups().hold(1, 7, Duration.ofDays(1));
        ShardSplit split = map.split(1);
        EventsTable table = moving(split).getFirst();
        IntStream.range(0, 4).forEach(_ -> replaceAll(table));
        memory.tidy();

        assertThat(table.catalog.upkeep().doomed(table.id, 10)).isEmpty();
        memory.backups().release(split.getChild(), 7, 0);
        assertThat(table.catalog.upkeep().doomed(table.id, 10)).isNotEmpty();
    }

    @Test
    void soDoesOneThatComesBetweenTheHandoverAndServing() {
        ShardSplit split = map.plan(1);
        driveUntil(split, SplitStep::hasServe);

        memory.backups().hold(1, 7, Duration.ofDays(1));
        memory.backups().hold(split.getChild(), 7, Duration.ofDays(1));
        map.finish(split);

        EventsTable table = moving(split).getFirst();
        IntStream.range(0, 4).forEach(_ -> replaceAll(table));
        memory.tidy();
        assertThat(table.catalog.upkeep().doomed(table.id, 10)).isEmpty();
        memory.backups().release(1, 7, 0);
        assertThat(table.catalog.upkeep().doomed(table.id, 10)).isNotEmpty();
    }

    /** Its old copies of the tables would take writes, and its collector would delete files that the child's need. */
    @ParameterizedTest
    @EnumSource(names = {"COPYING", "SERVING", "DONE"})
    void aParentThatIsRebuiltFromBeforeItsSplitLearnsOfIt(Stage inTheMap) {
        tables.forEach(this::append);
        Runnable rebuild = memory.groups().saveForRebuild(1);
        ShardSplit split = map.plan(1);
        map.copy(split);
        map.record(split, inTheMap);
        moving(split).forEach(this::append);

        rebuild.run();

        memory.advance(Duration.ofDays(5));
        tables.getFirst().collect();
        assertWhole();
        assertListedOnce();
        map.finish(split);
        assertThat(memory.census(1).getTables())
                .isEqualTo(tables.size() - moving(split).size());
        assertWhole();
    }

    @Test
    void aHandoverThatARebuildHasUndoneCannotComeLate() {
        tables.forEach(this::append);
        ShardSplit split = map.plan(1);
        driveUntil(split, SplitStep::hasHandOver);
        Runnable rebuild = memory.groups().saveForRebuild(1);
        Runnable lateServe = driveUntil(split, SplitStep::hasServe);
        rebuild.run();
        tables.forEach(this::append);

        lateServe.run();

        assertThat(memory.census(split.getChild()).getTables()).isZero();
        map.finish(split);
        tables.forEach(this::append);
        assertWhole();
    }

    @Test
    void aChildThatIsRebuiltFromBeforeItServedIsFilledAgainAndRepeatsNoId() {
        tables.forEach(this::append);
        ShardSplit split = map.plan(1);
        driveUntil(split, SplitStep::hasFill);
        Runnable rebuild = memory.groups().saveForRebuild(split.getChild());
        map.copy(split);
        map.record(split, Stage.SERVING);
        EventsTable table = moving(split).getFirst();
        long lost = table.append(table.data("lost"));

        rebuild.run();
        map.finish(split);

        assertWhole();
        assertThat(table.append(table.data("new"))).isGreaterThan(lost);
    }

    @Test
    void aChildThatIsRebuiltFromHalfACopyShowsNoTornTableAndDeletesNoFile() {
        tables.forEach(this::append);
        ShardSplit split = map.plan(1);
        driveUntil(split, SplitStep::hasHandOver);
        Runnable rebuild = memory.groups().saveForRebuild(split.getChild());
        map.finish(split);
        List<String> objects = storedKeys();

        rebuild.run();

        assertRefused(Failure.NO_SUCH_TABLE, "", moving(split).getFirst()::head);
        assertThat(rowsThatAreShared(split.getChild())).isEmpty();
        assertThat(storedKeys()).isEqualTo(objects);
        IntStream.range(0, 8).forEach(_ -> new EventsTable(memory, Map.of()).head());
        assertThat(memory.census(split.getChild()).getTables()).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aRebuiltParentThatHasTheOnlyRowsOfAFinishedSplitKeepsThem(boolean hadHandedOver, boolean childIsAskedFirst) {
        tables.forEach(this::append);
        ShardSplit split = map.plan(1);
        Runnable emptyChild = memory.groups().saveForRebuild(split.getChild());
        if (hadHandedOver) {
            driveUntil(split, SplitStep::hasServe);
        }
        Runnable oldParent = memory.groups().saveForRebuild(1);
        map.finish(split);

        oldParent.run();
        emptyChild.run();
        map.driver().shards().share(childIsAskedFirst ? split.getChild() : 1);
        map.discard(1);

        assertWhole();
        assertListedOnce();
        tables.forEach(this::append);
        assertThat(map.splits().underWay()).containsExactly(split);
        map.finish(split);
        assertThat(memory.census(split.getChild()).getTables())
                .isEqualTo(moving(split).size());
        assertWhole();
    }

    @Test
    void norDoesItDropThemForALaterSplitThatItHadForgotten() {
        tables.forEach(this::append);
        ShardSplit split = map.plan(1);
        Runnable emptyChild = memory.groups().saveForRebuild(split.getChild());
        driveUntil(split, SplitStep::hasServe);
        Runnable oldParent = memory.groups().saveForRebuild(1);
        map.finish(split);
        map.split(1);

        oldParent.run();
        emptyChild.run();
        map.discard(1);

        assertWhole();
        map.finish(split);
        assertWhole();
        assertListedOnce();
    }

    @Test
    void aReleaseDeletesNoRowsThatWereNotHandedOver() {
        tables.forEach(this::append);
        ShardSplit split = map.plan(1);

        map.driver().release(split);
        map.discard(1);

        assertWhole();
    }

    @Test
    void aRowOfAnUnknownKindStopsTheSplitAndNothingElse() {
        memory.groups().rows(1).put(new byte[] {0, 0, 0, 0, 0x6F}, new byte[1]);
        ShardSplit split = map.plan(1);

        assertRefused(Failure.UNSUPPORTED, "kind of row", () -> map.copy(split));

        tables.forEach(this::append);
        assertWhole();
    }

    /** Its driver dies just before it sends such a step. Returns the sending of that step. */
    private Runnable driveUntil(ShardSplit split, Predicate<SplitStep> fatal) {
        List<Runnable> unsent = new ArrayList<>();
        Groups dying = proxy((command, send) -> {
            if (fatal.test(StoredMessages.parse(TableCommand.parser(), command.substring(1))
                    .getSplit())) {
                unsent.add(send);
                throw Failure.UNKNOWN.because("the driver died");
            }
        });
        SplitDriver driver = new SplitDriver(new ShardClient(dying, map, Settings.DEFAULTS));
        assertRefused(Failure.UNKNOWN, "died", () -> IntStream.range(0, 20).forEach(_ -> driver.advance(split)));
        return unsent.getFirst();
    }

    private Groups beforeEachCommand(Consumer<Runnable> hook) {
        return proxy((_, send) -> hook.accept(send));
    }

    private Groups proxy(BiConsumer<ByteString, Runnable> beforeCommand) {
        MemoryGroups real = memory.groups();
        return Reflection.newProxy(Groups.class, (_, method, arguments) -> {
            if (method.getName().equals("propose")) {
                ByteString command = (ByteString) arguments[1];
                beforeCommand.accept(
                        command, () -> real.propose((int) arguments[0], command).join());
            }
            return method.invoke(real, arguments);
        });
    }

    private static StateMachine behind(Duration lag) {
        StateMachine real = new ShardMachine(new TableMachine(), new HomeMachine());
        return Reflection.newProxy(StateMachine.class, (_, method, arguments) -> {
            LogPosition at = (LogPosition) arguments[1];
            arguments[1] = new LogPosition(at.index(), at.logTimeMs() - lag.toMillis(), at.wallTimeMs());
            return method.invoke(real, arguments);
        });
    }

    /** Every row but those that each shard keeps for itself, and the counts, which are added up instead. */
    private Map<ByteString, ByteString> rowsThatAreShared(int shard) {
        List<ByteString> own = Stream.of(ShardRowKind.values())
                .filter(kind -> kind.fate() != ShardRowKind.Fate.DERIVED
                        || kind == ShardRowKind.CENSUS
                        || kind == ShardRowKind.PIN_COUNT)
                .map(kind -> ByteString.copyFrom(kind.key().bytes()))
                .toList();
        ByteString tenant = ByteString.copyFrom(new byte[] {0, 0, 0, 1, ShardTenants.MARKER});
        MemoryRows rows = memory.groups().rows(shard);
        Map<ByteString, ByteString> shared = new HashMap<>();
        for (byte[] bytes : rows.keys()) {
            ByteString key = ByteString.copyFrom(bytes);
            boolean isOfAHome = bytes[0] != Rows.BULKY && bytes[Integer.BYTES] < 0;
            if (!isOfAHome && own.stream().noneMatch(key::startsWith) && !key.equals(tenant)) {
                shared.put(key, ByteString.copyFrom(rows.get(bytes)));
            }
        }
        return shared;
    }

    private List<EventsTable> moving(ShardSplit split) {
        return tables.stream()
                .filter(table -> ShardSplits.covers(split, ShardSplits.hash(table.id.tenant(), table.id.serial())))
                .toList();
    }

    private void append(EventsTable table) {
        String path = "file-" + ++files;
        table.append(table.data(path));
        pathsOf(table).add(path);
    }

    private void attach(EventsTable table, int bytes) {
        String path = "data/" + ++files;
        Commit.Builder commit = Commit.newBuilder();
        commit.addSnapshotsBuilder()
                .addAdd(table.entry(path, 1, 0, 9).toBuilder().setSizeBytes(bytes));
        commit.addAttachmentsBuilder().setPath(path).setContent(ByteString.copyFrom(new byte[bytes]));
        long snapshot = table.commit(commit);
        pathsOf(table)
                .add(table.changes(ChangeScan.Direction.ADDED, snapshot - 1, snapshot, 10)
                        .getFirst()
                        .getPath());
    }

    private void replaceAll(EventsTable table) {
        String path = "file-" + ++files;
        table.commitAfterReading(
                table.head().getSnapshotId(),
                draft(
                        Operation.OVERWRITE,
                        List.of(table.data(path)),
                        pathsOf(table).toArray(String[]::new)));
        written.put(table, new ArrayList<>(List.of(path)));
    }

    private List<String> pathsOf(EventsTable table) {
        return written.computeIfAbsent(table, _ -> new ArrayList<>());
    }

    private void assertWhole() {
        for (EventsTable table : tables) {
            assertThat(table.paths(table.head().getSnapshotId())).containsExactlyInAnyOrderElementsOf(pathsOf(table));
            assertThat(memory.files()
                            .findIntact(Lists.transform(pathsOf(table), path -> TablePaths.key(table.id, path))))
                    .allMatch(Optional::isPresent);
        }
    }

    private void assertListedOnce() {
        Inventory inventory = memory.catalog().inventory();
        assertThat(Stream.iterate(
                                inventory.tables(1, Optional.empty(), 5),
                                page -> !page.isEmpty(),
                                page -> inventory.tables(1, Optional.of(page.getLast()), 5))
                        .flatMap(List::stream))
                .containsExactlyElementsOf(ids(tables));
    }

    private List<String> storedKeys() {
        return Lists.transform(memory.store().list("", "", Integer.MAX_VALUE), StoredObject::key);
    }

    private static List<TableId> ids(List<EventsTable> some) {
        return some.stream().map(table -> table.id).toList();
    }
}
