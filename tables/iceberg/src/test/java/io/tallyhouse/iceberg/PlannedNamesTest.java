package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.iceberg.plan.PlanPage;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TableRef;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.rest.requests.PlanTableScanRequest;
import org.junit.jupiter.api.Test;

/** A planned scan's filter names its columns, and names pass from one column to another. */
class PlannedNamesTest {
    private final MemoryLake lake = new MemoryLake();
    private final TableRef table = lake.create(Map.of());

    @Test
    void laterPagesKeepTheFirstPagesColumns() {
        lake.commit(
                table,
                Operation.APPEND,
                IntStream.range(0, 1001).mapToObj(_ -> lake.dataFile(table, 7)).toList(),
                List.of());
        PlanPage first = plan(Expressions.equal("id", 7));
        swapIdAndDay();
        PlanPage second = lake.node.planner().more(first.rest().orElseThrow(), _ -> Optional.of(table.id()));

        assertThat(first.tasks().size() + second.tasks().size()).isEqualTo(1001);
    }

    @Test
    void aNameThatHasMovedSinceTheSnapshotPrunesByNeitherColumn() {
        lake.append(table, 7);
        assertThat(plan(Expressions.equal("id", 1)).tasks()).isEmpty();
        swapIdAndDay();

        assertThat(plan(Expressions.equal("id", 1)).tasks()).hasSize(1);
        assertThat(plan(Expressions.equal("id", 7)).tasks()).hasSize(1);
    }

    @Test
    void theSnapshotsNameAndThePresentOneBothPrune() {
        lake.append(table, 7);
        rename("id", "key");

        for (String name : List.of("id", "key")) {
            assertThat(plan(Expressions.equal(name, 7)).tasks()).hasSize(1);
            assertThat(plan(Expressions.equal(name, 8)).tasks()).isEmpty();
        }
        assertThatThrownBy(() -> plan(Expressions.isNull("never"))).hasMessageContaining("no column never");
    }

    /** As Spark asks, whether or not it travels in time. */
    private PlanPage plan(Expression filter) {
        return lake.node
                .planner()
                .plan(
                        table,
                        PlanTableScanRequest.builder()
                                .withSnapshotId(1L)
                                .withUseSnapshotSchema(true)
                                .withFilter(filter)
                                .build());
    }

    private void swapIdAndDay() {
        lake.engine(table).updateSpec().renameField("day", "of_day").commit();
        rename("id", "key");
        rename("day", "id");
    }

    private void rename(String from, String to) {
        lake.engine(table).updateSchema().renameColumn(from, to).commit();
    }
}
