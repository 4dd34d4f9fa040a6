package io.tallyhouse.catalog.machine.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.catalog.machine.rows.DueNotices;
import io.tallyhouse.catalog.machine.rows.DueQueues;
import io.tallyhouse.catalog.machine.rows.Rebuilds;
import io.tallyhouse.catalog.protocol.tables.Queue;
import io.tallyhouse.catalog.protocol.tables.TableQuery;
import io.tallyhouse.catalog.protocol.tables.TableRow;
import io.tallyhouse.model.TableId;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.MemoryRows;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DueIndexTest {
    private final DueIndex index = new DueIndex();
    private final Map<TableId, Long> dueMs = new HashMap<>();
    private MemoryRows rows = new MemoryRows();
    private long nowMs = 1_000;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void findsExactlyWhatIsDueThoughSomeQueriesSeeOlderRows(long seed) {
        Random random = new Random(seed);
        MemoryRows older = copy();
        for (int step = 0; step < 3_000; step++) {
            schedule(
                    new TableId(1 + random.nextInt(8), 1, random.nextInt(3)),
                    random.nextInt(5) == 0 ? 0 : nowMs - 20 + random.nextInt(100));
            nowMs += random.nextInt(5);
            switch (random.nextInt(20)) {
                case 0 -> older = copy();
                case 1, 2 -> due(older);
                case 3, 4, 5, 6, 7, 8 -> assertFindsAll();
                default -> {}
            }
        }
    }

    @Test
    void aSurveyReadsNothingForTenantsWithNothingDue() {
        for (int tenant = 1; tenant <= 1_000; tenant++) {
            schedule(new TableId(tenant, 1, 1), nowMs + tenant);
        }
        assertFindsAll();
        nowMs += 2;
        rows.resetCost();

        assertThat(index.survey(rows, now()).getBacklogs(Queue.COLLECT_VALUE).getTables())
                .isEqualTo(2);
        assertThat(rows.cost().keysRead()).isLessThan(10);
    }

    @ParameterizedTest
    @ValueSource(ints = {DueNotices.KEPT - 1, DueNotices.KEPT})
    void findsATableHoweverManyNoticesFollowedItsOwn(int later) {
        assertFindsAll();
        schedule(new TableId(1, 1, 1), nowMs);
        for (int notice = 1; notice <= later; notice++) {
            schedule(new TableId(2, 1, 1), nowMs + notice);
        }

        assertThat(due(rows)).containsExactly(new TableId(1, 1, 1));
    }

    @Test
    void aSurveyTellsHowLongNothingWillFallDue() {
        schedule(new TableId(1, 1, 1), nowMs + 700);
        schedule(new TableId(2, 1, 1), nowMs + 300);
        assertThat(index.survey(rows, now()).getCalmForMs()).isEqualTo(300);

        nowMs += 301;
        assertThat(index.survey(rows, now()).getCalmForMs()).isZero();
    }

    @Test
    void findsWorkThatARebuildHasBroughtBack() {
        TableId table = new TableId(1, 1, 1);
        schedule(table, nowMs);
        MemoryRows saved = copy();
        schedule(table, 0);
        assertFindsAll();

        rows = saved;
        Rebuilds.record(Duration.ZERO, now(), rows);

        assertThat(due(rows)).containsExactly(table);
    }

    private void schedule(TableId table, long timeMs) {
        long before = Objects.requireNonNullElse(dueMs.put(table, timeMs), 0L);
        DueQueues.move(
                rows,
                table,
                TableRow.newBuilder().setCollectDueMs(before).build(),
                TableRow.newBuilder().setCollectDueMs(timeMs).build());
    }

    private void assertFindsAll() {
        assertThat(due(rows))
                .containsExactlyInAnyOrderElementsOf(dueMs.keySet().stream()
                        .filter(table -> DueQueues.isDue(dueMs.get(table), now()))
                        .toList());
    }

    private List<TableId> due(MemoryRows seen) {
        TableQuery.Due all = TableQuery.Due.newBuilder()
                .setQueue(Queue.COLLECT)
                .setAfterTenant(4)
                .setLimit(1_000)
                .build();
        return index.due(seen, 1, all, now()).getTablesList().stream()
                .map(table -> new TableId(table.getTenant(), 1, table.getSerial()))
                .toList();
    }

    private MemoryRows copy() {
        MemoryRows copy = new MemoryRows();
        rows.keys().forEach(key -> copy.put(key, rows.get(key)));
        return copy;
    }

    private LogPosition now() {
        return new LogPosition(1, nowMs, 1_800_000_000_000L + nowMs);
    }
}
