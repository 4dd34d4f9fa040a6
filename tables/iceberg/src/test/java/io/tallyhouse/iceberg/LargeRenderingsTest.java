package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.iceberg.metadata.PromisedNames;
import io.tallyhouse.iceberg.plan.PlanPage;
import io.tallyhouse.iceberg.render.OtherRenderers;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.runtime.LargeWork;
import io.tallyhouse.runtime.Patience;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.rest.requests.PlanTableScanRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Renderings and plans of many files take turns on a node, in which no tenant can keep out the others. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LargeRenderingsTest {
    /** A rendering is large once it has read 6,000 of them. */
    private static final int MANY_FILES = 6_001;

    private final MemoryLake lake = new MemoryLake();
    private final CountDownLatch released = new CountDownLatch(1);
    private final AtomicInteger stalled = new AtomicInteger();
    private final List<Thread> requests = new ArrayList<>();

    /** A rendering has a thread of its own. */
    private volatile Thread lastReader = Thread.currentThread();

    @AfterEach
    void finishRequests() {
        released.countDown();
        requests.forEach(Uninterruptibles::joinUninterruptibly);
    }

    @Test
    void oneTenantsSlowRenderingsLeavePlacesForAnothers() {
        Map<Object, AtomicInteger> pages = new ConcurrentHashMap<>();
        TableRef other = withFiles(2, MANY_FILES);
        IcebergService node = node((method, arguments) -> {
            if (method.equals("changes")
                    && !arguments[0].equals(other.id())
                    && pages.computeIfAbsent(arguments[0], _ -> new AtomicInteger())
                                    .incrementAndGet()
                            == 4) {
                stall();
            }
        });
        for (int count = 0; count < 4; count++) {
            TableRef table = withFiles(1, MANY_FILES);
            startUntilItWaits(() -> render(node, table));
        }

        assertThat(stalled).hasValue(2);
        render(node, other);
    }

    @Test
    void aRenderingOutlastsTheClientsThatLeaveButOneThatHasNotBegunGoesWithThem() {
        TableRef table = withFiles(1, MANY_FILES);
        lake.append(table, 0);
        lake.append(table, 1);
        Multiset<String> calls = ConcurrentHashMultiset.create();
        IcebergService node = node((method, _) -> {
            if (calls.add(method, 1) == 0 && method.equals("changes")) {
                stall();
            }
        });
        Patience leavesOnceStalled = new Patience(() -> stalled.get() == 0, () -> true);

        for (long snapshotId : List.of(1L, 1L, 2L)) {
            assertThatThrownBy(() -> leavesOnceStalled.call(
                            () -> node.renderedObjects().resolve(table.id(), PromisedNames.list(snapshotId, 0), "")))
                    .hasMessageContaining("still being rendered");
        }
        released.countDown();

        assertThat(node.renderedObjects().resolve(table.id(), PromisedNames.list(3, 0), ""))
                .isPresent();
        render(node, table);
        assertThat(calls.count("recordRendering")).isEqualTo(2);
        assertThat(calls.count("changes")).as("four pages and a tail").isEqualTo(5);
    }

    @Test
    void aNodeLeavesALargeRenderingToTheChosenOneUnlessThatFails() {
        List<TableRef> tables = List.of(withFiles(1, MANY_FILES), withFiles(1, 10), withFiles(1, MANY_FILES));
        List<TableId> passedOn = new CopyOnWriteArrayList<>();
        Set<Object> renderedHere = ConcurrentHashMap.newKeySet();
        IcebergService node = node(
                (table, path) -> passedOn.add(table)
                        && passedOn.size() == 1
                        && lake.node.renderedObjects().resolve(table, path, "").isPresent(),
                (method, arguments) -> {
                    if (method.equals("recordRendering")) {
                        renderedHere.add(arguments[0]);
                    }
                });

        tables.forEach(table -> render(node, table));

        assertThat(passedOn).containsExactly(tables.get(0).id(), tables.get(2).id());
        assertThat(renderedHere)
                .containsExactlyInAnyOrder(tables.get(1).id(), tables.get(2).id());
    }

    @Test
    void aLargeRenderingGoesOnAfterPassingFaults() {
        TableRef table = withFiles(1, MANY_FILES);
        AtomicInteger pages = new AtomicInteger();
        AtomicInteger puts = new AtomicInteger();
        AtomicInteger records = new AtomicInteger();
        IcebergService node = node((method, _) -> {
            boolean fails = switch (method) {
                case "changes" -> pages.incrementAndGet() == 4;
                case "put" -> puts.incrementAndGet() <= 2;
                case "recordRendering" -> records.incrementAndGet() == 1;
                default -> false;
            };
            if (fails) {
                throw Failure.UNAVAILABLE.because("no leader");
            }
        });

        render(node, table);
        assertThat(pages).hasValue(5);
        assertThat(MemoryLake.paths(lake.engine(table).newScan())).hasSize(MANY_FILES);
    }

    @Test
    void aTenantsPlansIndexManyDeletesOneAtATime() {
        TableRef table = withDeletes(1, 1, 1_001);
        TableRef other = withDeletes(2, 1, 1_001);
        IcebergService node = node((method, arguments) -> {
            if (method.equals("files")
                    && ((TableRef) arguments[0]).id().equals(table.id())
                    && !((FileScan) arguments[1]).getPageToken().isEmpty()) {
                stall();
            }
        });
        IntStream.range(0, 3).forEach(filter -> startUntilItWaits(() -> plan(node, table, filter)));

        assertThat(stalled).hasValue(1);
        assertThat(plan(node, other, 0).tasks()).hasSize(1);
    }

    @Test
    void twoTenantsSlowPlansLeaveAPlaceForAThirds() {
        IcebergService node = node((method, arguments) -> {
            if (method.equals("files")
                    && !((FileScan) arguments[1]).getPageToken().isEmpty()) {
                stall();
            }
        });
        for (int tenant = 1; tenant <= 3; tenant++) {
            TableRef table = withDeletes(tenant, 1, 1_001);
            startUntilItWaits(() -> plan(node, table, 0));
        }

        assertThat(stalled).hasValueGreaterThanOrEqualTo(2);
        KnownBug.stillFails(
                "the plans under way",
                () -> assertThat(stalled).as("the plans under way").hasValue(3));
    }

    @Test
    void aPageShrinksWhenEveryDeleteMayApplyToEachOfItsFiles() {
        TableRef table = withDeletes(1, 1_000, 1_000);

        List<Integer> sizes = new ArrayList<>();
        for (Optional<PlanPage> page = Optional.of(plan(lake.node, table, 0));
                page.isPresent();
                page = page.get().rest().map(rest -> lake.node.planner().more(rest, _ -> Optional.of(table.id())))) {
            sizes.add(page.get().tasks().size());
        }
        assertThat(sizes).allMatch(size -> size <= 250);
        assertThat(sizes.stream().mapToInt(size -> size).sum()).isEqualTo(1_000);
    }

    private TableRef withFiles(int tenant, int files) {
        TableRef table = lake.memory.createTable(
                tenant,
                Definitions.first(MemoryLake.SCHEMA, PartitionSpec.unpartitioned(), SortOrder.unsorted(), Map.of()));
        lake.commit(
                table,
                Operation.APPEND,
                IntStream.range(0, files)
                        .mapToObj(id -> lake.dataFile(table, id))
                        .toList(),
                List.of());
        return table;
    }

    private TableRef withDeletes(int tenant, int files, int deletes) {
        TableRef table = withFiles(tenant, files);
        DataFile beside = lake.dataFile(table, 0);
        lake.commit(
                table,
                Operation.DELETE,
                IntStream.range(0, deletes)
                        .mapToObj(_ -> lake.deleteFile(table, beside)
                                .ofEqualityDeletes(1)
                                .build())
                        .toList(),
                List.of());
        return table;
    }

    private void render(IcebergService node, TableRef table) {
        assertThat(node.renderedObjects().resolve(table.id(), PromisedNames.list(1, 0), ""))
                .isPresent();
    }

    /** Every file matches each of these filters, and no two share an index. */
    private static PlanPage plan(IcebergService node, TableRef table, int filter) {
        return node.planner()
                .plan(
                        table,
                        PlanTableScanRequest.builder()
                                .withFilter(Expressions.greaterThan("id", -1 - filter))
                                .build());
    }

    private void stall() {
        stalled.incrementAndGet();
        Uninterruptibles.awaitUninterruptibly(released);
    }

    /** Until it has stalled, or waits for a place. */
    private void startUntilItWaits(Runnable request) {
        int before = stalled.get();
        lastReader = Thread.currentThread();
        Thread thread = Thread.ofPlatform().start(request);
        requests.add(thread);
        while (stalled.get() == before && !waitsForPlace(lastReader)) {
            assertThat(thread.isAlive()).isTrue();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
        }
    }

    private static boolean waitsForPlace(Thread thread) {
        return thread.getState() == Thread.State.WAITING
                && Arrays.stream(thread.getStackTrace())
                        .anyMatch(frame -> frame.getClassName().equals(LargeWork.Place.class.getName()));
    }

    private IcebergService node(BiConsumer<String, Object[]> beforeCall) {
        return node(OtherRenderers.NONE, beforeCall);
    }

    private IcebergService node(OtherRenderers others, BiConsumer<String, Object[]> beforeCall) {
        Catalog real = lake.catalog;
        return lake.newNode(
                new Catalog(
                        real,
                        real.shards(),
                        watched(
                                Tables.class,
                                real.tables(),
                                beforeCall.andThen((_, _) -> lastReader = Thread.currentThread())),
                        watched(Commits.class, real.commits(), beforeCall),
                        real.pins(),
                        real.upkeep(),
                        real.inventory()),
                watched(ObjectStore.class, lake.store, beforeCall),
                others,
                Settings.DEFAULTS);
    }

    private static <T> T watched(Class<T> type, T real, BiConsumer<String, Object[]> beforeCall) {
        return Reflection.newProxy(type, (_, method, arguments) -> {
            beforeCall.accept(method.getName(), arguments);
            return method.invoke(real, arguments);
        });
    }
}
