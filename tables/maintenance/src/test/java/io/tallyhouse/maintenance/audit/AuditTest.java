package io.tallyhouse.maintenance.audit;

import static io.tallyhouse.maintenance.Warehouse.KEEP_HEAD_ONLY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.primitives.Bytes;
import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.TestWorker;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.maintenance.audit.Problem.Kind;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.MetadataObject;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Rendering;
import io.tallyhouse.model.catalog.RenderingDraft;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.replication.MemoryRows;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuditTest {
    private static final byte[] BYTES = {1, 2, 3};

    private final Warehouse warehouse = new Warehouse();
    private final StockTable table = warehouse.createTable(Map.of("history.expire.max-snapshots-to-keep", "3"));

    @Test
    void countsWhatItChecked() {
        table.appendEach(0, 5);
        table.deleteIds(1);
        table.alter(definition -> definition.putTags("release", 4));
        table.append(5);
        table.writer.bytes(BYTES, 1);

        assertThat(new ObjectMapper()
                        .valueToTree(warehouse.worker.audit.page(""))
                        .toString())
                .startsWith("""
                        {"tables":1,"snapshots":4,"objects":8,"unswept-objects":1,"problem-count":0,"problems":[],"next-page-token":""");
        assertThat(warehouse.worker.problems()).isEmpty();
    }

    @Test
    void aNodeThatHasNotHeardOfAShardStillChecksItsTablesAndListsTheirPins() {
        StockTable other = warehouse.createTableOn(2);
        for (StockTable each : List.of(table, other)) {
            each.append(1);
            warehouse.catalog.pins().pin(each.ref, OptionalLong.empty(), Duration.ofHours(1));
        }
        Catalog lagging = warehouse.memory.catalogOfALaggingNode();
        Audit audit =
                new Audit(lagging, warehouse.store, warehouse.memory.groups().clock());

        List<AuditPage> pages = Stream.iterate(
                        audit.page(""),
                        Objects::nonNull,
                        page -> page.nextPageToken() == null ? null : audit.page(page.nextPageToken()))
                .toList();

        assertSoftly(softly -> {
            softly.assertThat(pages).flatMap(AuditPage::problems).isEmpty();
            softly.assertThat(pages.stream().mapToLong(AuditPage::tables).sum()).isEqualTo(2);
            softly.assertThat(lagging.pins().list(new TableId(table.id.tenant(), 1, 0), 0, 10))
                    .hasSize(2);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"head", "retained", "tagged", "pinned", "pinned and dropped"})
    void findsALostFileOfAnyReadableSnapshot(String holder) {
        FileEntry file = append(table);
        if (holder.equals("tagged")) {
            table.alter(definition -> definition.putTags("release", 1));
        } else if (holder.startsWith("pinned")) {
            warehouse.catalog.pins().pin(table.ref, OptionalLong.empty(), Duration.ofHours(1));
        }
        if (!holder.equals("head")) {
            table.remove(file);
        }
        table.appendEach(0, holder.equals("retained") ? 1 : 5);
        if (holder.endsWith("dropped")) {
            table.drop();
        }
        warehouse.collect();
        assertThat(found()).isEmpty();

        lose(key(file));
        assertThat(found()).containsExactly(tuple(Kind.MISSING, key(file)));
    }

    @Test
    void doesNotPassAFileWhoseFooterItCouldNotRead() {
        table.append(table.writer.bytes(new byte[100], 1));
        warehouse.worker.calls.on("before read", () -> {
            throw Failure.UNAVAILABLE.because("no holder answers");
        });

        assertThatThrownBy(this::found).hasMessageContaining("no holder answers");
    }

    @Test
    void findsAFileThatWasWrittenAgain() {
        FileEntry file = append(table);
        lose(key(file));
        warehouse.store.put(key(file), BYTES);

        assertThat(found()).containsExactly(tuple(Kind.ALTERED, key(file)));
    }

    @Test
    void findsALostManifest() {
        append(table);
        StoredObject list = warehouse.store.put(table.id.keyPrefix() + "rendered/list.avro", BYTES);
        RenderingDraft draft = RenderingDraft.newBuilder()
                .setRendering(Rendering.newBuilder().setSnapshotId(1).setName("list"))
                .addNewObjects(MetadataObject.newBuilder()
                        .setPath(TablePaths.pathOfKey(list.key()))
                        .setWriteId(list.writeId())
                        .setWrittenAtMs(list.writtenAtMs()))
                .build();
        warehouse.catalog.commits().recordRendering(table.id, draft);
        lose(list.key());

        assertThat(found()).containsExactly(tuple(Kind.MISSING, list.key()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsTotalsThatDisagreeWithAnEntry(boolean removed) {
        append(table);
        table.append(table.writer.bytes(BYTES, 7));
        FileEntry entry = table.dataFiles().getLast();
        if (removed) {
            table.remove(entry);
            entry = table.files(2).getLast();
        }
        MemoryRows rows = warehouse.memory.groups().rows(Warehouse.SHARD);
        FileEntry.Builder start = FileEntry.newBuilder().setPath(entry.getPath());
        byte[] right = start.setRecordCount(7).build().toByteArray();
        byte[] wrong = start.setRecordCount(8).build().toByteArray();
        byte[] row = rows.keys().stream()
                .filter(key -> Bytes.indexOf(rows.get(key), right) >= 0)
                .findAny()
                .orElseThrow();
        byte[] value = rows.get(row);
        System.arraycopy(wrong, 0, value, Bytes.indexOf(value, right), wrong.length);
        rows.put(row, value);

        assertThat(warehouse.worker.problems())
                .isNotEmpty()
                .allMatch(problem -> problem.kind() == Kind.WRONG_TOTALS)
                .first()
                .extracting(Problem::detail)
                .asString()
                .contains("snapshot 2", "records: 8", "records: 9");
    }

    @Test
    void findsAnOrphanThatASweepMissed() {
        FileEntry orphan = table.writer.bytes(BYTES, 1);
        warehouse.advance(Warehouse.GRACE.plusHours(1));
        assertThat(found()).isEmpty();

        warehouse
                .catalog
                .upkeep()
                .finishSweep(table.id, warehouse.catalog.upkeep().raiseFence(table.id, Long.MAX_VALUE));
        assertThat(found()).containsExactly(tuple(Kind.LEAKED, key(orphan)));
    }

    @Test
    void findsObjectsThatBelongToNoTable() {
        append(table);
        StockTable gone = warehouse.createTable(Map.of());
        append(warehouse.createTable(Map.of()));
        gone.drop();
        warehouse.collectForDays();
        List<String> strays = List.of(
                gone.id.keyPrefix() + "a", gone.id.keyPrefix() + "b", new TableId(1, 99, 1).keyPrefix() + "c", "stray");
        strays.forEach(key -> warehouse.store.put(key, BYTES));

        assertThat(found())
                .isEqualTo(strays.stream().map(key -> tuple(Kind.LEAKED, key)).toList());
    }

    @Test
    void pagesThroughManyTables() {
        for (int count = 0; count < 250; count++) {
            StockTable each = warehouse.createTable(Map.of());
            lose(TablePaths.key(each.id, append(each).getPath()));
        }

        assertThat(found()).hasSize(250).doesNotHaveDuplicates();
    }

    @Test
    void refusesATokenThatIsNotItsOwn() {
        assertThatThrownBy(() -> warehouse.worker.audit.page("catalog:x"))
                .hasFieldOrPropertyWithValue("failure", Failure.INVALID);
    }

    @Test
    void stillChecksATableWhoseHeadExpiresAtEveryStep() {
        StockTable busy = warehouse.createTable(KEEP_HEAD_ONLY);
        FileEntry file = append(busy);
        lose(TablePaths.key(busy.id, file.getPath()));
        TestWorker auditor = warehouse.newWorker();
        auditor.calls.onAny(_ -> append(busy));

        assertThat(auditor.problems()).extracting(Problem::kind).containsExactly(Kind.MISSING);
    }

    @ParameterizedTest
    @ValueSource(strings = {"overwritten", "dropped", "dropped with a pin", "swept"})
    void raisesNoAlarmWhateverHappensBetweenAnyTwoOfItsSteps(String fate) {
        int step = 0;
        while (auditWithChangeAt(++step, fate)) {
            assertThat(step).isLessThan(500);
        }
        assertThat(step).isGreaterThan(10);
    }

    private static boolean auditWithChangeAt(int step, String fate) {
        Warehouse warehouse = new Warehouse();
        StockTable table = warehouse.createTable(Map.of("history.expire.max-snapshots-to-keep", "2"));
        FileEntry first = append(table);
        if (!fate.equals("dropped")) {
            warehouse.catalog.pins().pin(table.ref, OptionalLong.empty(), Duration.ofHours(1));
        }
        table.remove(first);
        FileEntry second = append(table);
        append(table);
        table.remove(second);
        table.writer.bytes(BYTES, 1);
        TestWorker auditor = warehouse.newWorker();
        AtomicInteger events = new AtomicInteger();
        auditor.calls.onAny(event -> {
            if (event.startsWith("after") && events.incrementAndGet() == step) {
                if (fate.startsWith("dropped")) {
                    table.drop();
                } else if (fate.equals("overwritten")) {
                    table.commit(Operation.OVERWRITE, List.of(table.writer.bytes(BYTES, 1)), table.dataFiles());
                    append(table);
                }
                warehouse.collect();
                if (!fate.equals("dropped with a pin")) {
                    warehouse.collectForDays();
                }
            }
        });

        assertThat(auditor.problems()).as("after step %d", step).isEmpty();
        return events.get() >= step;
    }

    private static FileEntry append(StockTable table) {
        return table.append(table.writer.bytes(BYTES, 1));
    }

    private String key(FileEntry file) {
        return TablePaths.key(table.id, file.getPath());
    }

    private void lose(String key) {
        warehouse.store.deleteAll(
                List.of(warehouse.store.stat(key).orElseThrow().version()));
    }

    private List<Tuple> found() {
        return warehouse.worker.problems().stream()
                .map(problem -> tuple(problem.kind(), problem.subject()))
                .toList();
    }
}
