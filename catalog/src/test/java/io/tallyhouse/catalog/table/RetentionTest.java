package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.EventsTable.assertRefused;
import static io.tallyhouse.catalog.table.EventsTable.draft;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Pins;
import io.tallyhouse.model.catalog.RefRetention;
import io.tallyhouse.model.catalog.Rendering;
import io.tallyhouse.model.catalog.RenderingDraft;
import io.tallyhouse.model.catalog.Retention;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Upkeep;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.SortOrder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RetentionTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void exactlyTheLastSnapshotsRemain(int kept) {
        EventsTable table = new EventsTable(EventsTable.keepingLast(kept));
        IntStream.range(0, 5).forEach(each -> table.append());

        assertThat(retained(table))
                .isEqualTo(LongStream.rangeClosed(6 - kept, 5).boxed().toList());
    }

    @Test
    void aSnapshotExpiresOnTimeThoughTheOneBeforeItHasJustDone() {
        EventsTable brief = new EventsTable(Map.of("history.expire.max-snapshot-age-ms", "600000"));
        brief.append();
        brief.memory.advance(Duration.ofSeconds(6));
        brief.append();
        brief.memory.advance(Duration.ofSeconds(594));
        for (int second = 0; second < 7; second++) {
            brief.memory.tidy();
            brief.memory.advance(Duration.ofSeconds(1));
        }

        assertThat(brief.head().getFloor()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"count, false", "age, false", "gc, false", "count, true", "age, true", "gc, true"})
    void retentionOnMainAndDisabledCollectionOverrideTheProperties(String kind, boolean setByEarlierRelease) {
        Map<String, String> properties = Map.of("history.expire.max-snapshot-age-ms", "1000");
        RefRetention.Builder main = RefRetention.newBuilder();
        Consumer<EventsTable> keep = kept -> kept.redefine(next -> {
            switch (kind) {
                case "count" ->
                    next.getViewBuilder()
                            .putRefRetention(
                                    "main", main.setMinSnapshotsToKeep(50).build());
                case "age" ->
                    next.getViewBuilder()
                            .putRefRetention(
                                    "main", main.setMaxSnapshotAgeMs(900_000).build());
                default -> next.putProperties("gc.enabled", "false");
            }
        });
        EventsTable kept =
                setByEarlierRelease ? EventsTable.ofEarlierRelease(properties, keep) : new EventsTable(properties);
        if (!setByEarlierRelease) {
            keep.accept(kept);
        }
        kept.append();
        kept.append();
        kept.memory.advance(Duration.ofMinutes(10));
        kept.collect();
        assertThat(kept.head().getFloor()).isZero();

        kept.redefine(next -> next.clearView().removeProperties("gc.enabled"));
        kept.memory.advance(Duration.ofMinutes(1));
        kept.collect();
        assertThat(kept.head().getFloor()).isEqualTo(2);
    }

    @Test
    void anAgeForTagsIsRefusedUnlessTheTableHasItAlready() {
        Consumer<Definition.Builder> onTag = next -> next.putTags("week", 1)
                .getViewBuilder()
                .putRefRetention(
                        "week", RefRetention.newBuilder().setMaxRefAgeMs(5).build());
        Consumer<Definition.Builder> onTable = next -> next.putProperties("history.expire.max-ref-age-ms", "5");
        for (Consumer<Definition.Builder> age : List.of(onTag, onTable)) {
            EventsTable fresh = new EventsTable(Map.of());
            fresh.append();
            EventsTable.assertRefused(Failure.INVALID, "until it is dropped", () -> fresh.redefine(age));

            EventsTable old = EventsTable.ofEarlierRelease(Map.of(), earlier -> {
                earlier.append();
                earlier.redefine(age);
            });
            old.redefine(next -> next.putProperties("owner", "ada"));
            assertThat(old.head().getDefinitionVersion()).isEqualTo(3);
        }
    }

    @Test
    void byDefaultAThousandSnapshotsAreKeptForAWeekAfterEachIsReplaced() {
        EventsTable table = new EventsTable(Map.of());
        IntStream.range(0, 1_200).forEach(each -> table.append());
        assertThat(retained(table)).hasSize(1_000);

        table.memory.advance(Duration.ofDays(30));
        table.collect();
        table.append();
        table.memory.advance(Duration.ofDays(6));
        table.collect();
        assertThat(retained(table)).containsExactly(1_200L, 1_201L);

        table.memory.advance(Duration.ofDays(1));
        table.collect();
        assertThat(retained(table)).containsExactly(1_201L);
        assertThat(table.memory.census(1).getExpiredSnapshots()).isZero();
    }

    @Test
    void aTenantsRetentionReachesIdleTablesThatSetNone() {
        MemoryCatalog memory = new MemoryCatalog(Settings.DEFAULTS);
        List<EventsTable> tables = IntStream.range(0, 300)
                .mapToObj(each -> new EventsTable(memory, each == 0 ? EventsTable.keepingLast(3) : Map.of()))
                .toList();
        tables.forEach(table -> IntStream.range(0, 4).forEach(each -> table.append()));

        memory.lifecycle()
                .setTenantRetention(
                        1, 1, 2, Retention.newBuilder().setMaxSnapshots(2).build());
        memory.lifecycle()
                .setTenantRetention(
                        1, 1, 1, Retention.newBuilder().setMaxSnapshots(1).build());
        memory.tidy();

        assertThat(retained(tables.getFirst())).hasSize(3);
        assertThat(tables.subList(1, 300))
                .allSatisfy(table -> assertThat(retained(table)).hasSize(2));
    }

    @Test
    void aTimeFindsItsOwnSnapshotOrNone() {
        EventsTable table = new EventsTable(EventsTable.keepingLast(3));
        long startMs = table.memory.groups().clock().millis();
        for (int each = 0; each < 5; each++) {
            table.memory.advance(Duration.ofSeconds(10));
            table.append();
        }

        assertThat(table.catalog
                        .tables()
                        .snapshotAt(table.ref, startMs + 39_999)
                        .getId())
                .isEqualTo(3);
        assertThat(table.catalog
                        .tables()
                        .snapshotAt(table.ref, startMs + 40_000)
                        .getId())
                .isEqualTo(4);
        assertRefused(Failure.EXPIRED, "expired", () -> table.catalog.tables().snapshotAt(table.ref, startMs + 29_999));
    }

    @Test
    void aTimeBeforeTheTableFindsNoSnapshotAndOneBeforeItsRowsTheEmptyOne() {
        EventsTable table = new EventsTable(EventsTable.keepingLast(3));
        long madeMs = table.memory.groups().clock().millis();
        for (int commits = 0; commits < 2; commits++) {
            assertRefused(
                    Failure.INVALID,
                    "before the table's history",
                    () -> table.catalog.tables().snapshotAt(table.ref, madeMs - 1000));
            assertThat(table.catalog.tables().snapshotAt(table.ref, madeMs).getId())
                    .isZero();
            table.memory.advance(Duration.ofSeconds(10));
            table.append();
        }
    }

    @Test
    void aPinEndsAfterADayHoweverOftenItIsRenewed() {
        EventsTable table = new EventsTable(Map.of());
        Pins pins = table.catalog.pins();
        long pin =
                pins.pin(table.ref, OptionalLong.empty(), Duration.ofHours(2)).getNumber();
        for (int hour = 0; hour < 24; hour++) {
            table.memory.advance(Duration.ofHours(1));
            table.collect();
            pins.renew(table.id, pin, Duration.ofHours(2));
        }
        table.memory.advance(Duration.ofMillis(1));

        assertRefused(Failure.EXPIRED, "ended", () -> pins.renew(table.id, pin, Duration.ofHours(2)));
        assertRefused(
                Failure.INVALID, "at most", () -> pins.pin(table.ref, OptionalLong.empty(), Duration.ofHours(25)));
    }

    @Test
    void aHoldKeepsItsSnapshotAndRenderingButReadingAnExpiredOneDoesNotProlongIt() {
        EventsTable table = new EventsTable(EventsTable.keepingLast(1));
        table.append(table.data("a"));
        table.catalog.pins().hold(table.ref, OptionalLong.empty());
        render(table, 1, List.of("rendered/shared", "rendered/first"), List.of());
        table.commitAfterReading(1, draft(Operation.DELETE, List.of(), "a"));
        render(table, 2, List.of(), List.of("rendered/shared"));

        table.memory.advance(Duration.ofHours(25));
        table.collect();
        table.catalog.pins().hold(table.ref, OptionalLong.of(1));
        assertThat(table.storedPaths()).containsExactly("a", "rendered/first", "rendered/shared");
        assertThat(table.catalog.tables().latestRendering(table.id, "list", 1)).isPresent();
        assertRefused(Failure.EXPIRED, "expired", () -> table.catalog.tables().snapshot(table.ref, 1));

        table.memory.advance(Duration.ofHours(3));
        table.collect();
        assertThat(table.storedPaths()).containsExactly("rendered/shared");
        assertThat(table.catalog.tables().latestRendering(table.id, "list", 1)).isEmpty();
        assertRefused(Failure.CONFLICT, "expired", () -> render(table, 2, List.of(), List.of("rendered/first")));
    }

    @Test
    void deletingATenantEndsItsPinsAndLeavesOthersAlone() {
        EventsTable table = new EventsTable(Map.of());
        table.append(table.data("a"));
        long pin = table.catalog
                .pins()
                .pin(table.ref, OptionalLong.empty(), Duration.ofHours(24))
                .getNumber();
        TableRef neighbour = table.memory.createTable(
                2, Definitions.first(EventsTable.SCHEMA, EventsTable.SPEC, SortOrder.unsorted(), Map.of()));

        assertThat(table.memory.lifecycle().deleteTenant(1, 1)).isFalse();
        assertRefused(Failure.NO_SUCH_TABLE, "does not exist", table::append);
        assertRefused(Failure.EXPIRED, "ended", () -> table.catalog.pins().find(table.id, pin));
        table.collect();
        assertThat(table.storedPaths()).isEmpty();
        table.memory.advance(Duration.ofHours(2));
        table.collect();

        assertThat(table.memory.lifecycle().deleteTenant(1, 1)).isTrue();
        assertThat(table.catalog.inventory().tables(1, Optional.empty(), 10)).containsExactly(neighbour.id());
    }

    @Test
    void tenantsTakeTurnsAtDueWork() {
        MemoryCatalog memory = new MemoryCatalog(Settings.DEFAULTS);
        DefinitionChange definition =
                Definitions.first(EventsTable.SCHEMA, EventsTable.SPEC, SortOrder.unsorted(), Map.of());
        for (int each = 0; each <= 100; each++) {
            memory.catalog()
                    .commits()
                    .allowWrites(memory.createTable(each < 100 ? 1 : 2, definition), Duration.ofHours(1));
        }
        memory.advance(Duration.ofDays(4));
        Supplier<List<TableId>> claim =
                () -> memory.catalog().upkeep().claim(1, Upkeep.Chore.SWEEP, 5, Duration.ofHours(1));

        assertThat(Stream.concat(claim.get().stream(), claim.get().stream()).map(TableId::tenant))
                .contains(1, 2);
    }

    @Test
    void aTenantWhoseUpkeepWaitsIsNamedUntilItIsDone() {
        EventsTable table = new EventsTable(EventsTable.keepingLast(1));
        table.append(table.data("a"));
        table.commitAfterReading(1, draft(Operation.DELETE, List.of(), "a"));
        assertThat(table.memory.survey().getTenantWaitsMsMap()).isEmpty();

        table.memory.advance(Duration.ofMinutes(5));
        assertThat(table.memory.survey().getTenantWaitsMsMap()).containsOnlyKeys(1);
        table.collect();

        assertThat(table.memory.survey().getTenantWaitsMsMap()).isEmpty();
    }

    @Test
    void aBacklogsAgeIsThatOfItsOldestTableThoughAnotherTenantHasTooManyToCount() {
        MemoryCatalog memory = new MemoryCatalog(Settings.DEFAULTS);
        DefinitionChange definition =
                Definitions.first(EventsTable.SCHEMA, EventsTable.SPEC, SortOrder.unsorted(), Map.of());
        memory.drop(memory.createTable(2, definition).id());
        memory.advance(Duration.ofHours(1));
        for (int each = 0; each < 2_100; each++) {
            memory.drop(memory.createTable(1, definition).id());
        }

        assertThat(memory.survey().getBacklogs(0).getLongestWaitMs()).isBetween(3_599_000L, 3_601_000L);
        assertThat(memory.survey().getTenantWaitsMsMap()).containsOnlyKeys(2);
    }

    private static void render(EventsTable table, long snapshotId, List<String> added, List<String> reused) {
        RenderingDraft.Builder draft = RenderingDraft.newBuilder()
                .setRendering(Rendering.newBuilder().setSnapshotId(snapshotId).setName("list"))
                .addAllReusedPaths(reused);
        for (String path : added) {
            StoredObject object = table.memory.store().put(TablePaths.key(table.id, path), new byte[1]);
            draft.addNewObjectsBuilder()
                    .setPath(path)
                    .setWriteId(object.writeId())
                    .setWrittenAtMs(object.writtenAtMs());
        }
        table.catalog.commits().recordRendering(table.id, draft.build());
    }

    private static List<Long> retained(EventsTable table) {
        return table.catalog.tables().snapshots(table.ref, 0, 0).stream()
                .map(Snapshot::getId)
                .toList();
    }
}
