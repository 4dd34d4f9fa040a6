package io.tallyhouse.query.engine.scan;

import static org.apache.iceberg.expressions.Expressions.alwaysFalse;
import static org.apache.iceberg.expressions.Expressions.alwaysTrue;
import static org.apache.iceberg.expressions.Expressions.and;

import com.google.protobuf.ByteString;
import io.tallyhouse.data.pruning.TrustedMetrics;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntry;
import java.util.Comparator;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/**
 * What the catalog's statistics say of a column of whole numbers or times. A writer's bounds need not be values of its file, so nothing
 * here takes them for that.
 */
record ColumnBounds(PinnedTable table, Types.NestedField column) {
    /** The source of an edit is usually small, and a large one would limit little. */
    private static final int MOST_FILES_FOR_A_RANGE = 1_000;

    /** The bounds mean nothing if there are no values. */
    private record Values(long count, long lower, long upper) {}

    static Optional<ColumnBounds> of(PinnedTable table, int position) {
        return Optional.of(table.schema().columns())
                .filter(columns -> table.isCommitted() && position >= 0 && position < columns.size())
                .map(columns -> new ColumnBounds(table, columns.get(position)))
                .filter(bounds -> switch (bounds.type().typeId()) {
                    case INTEGER, LONG, DATE, TIMESTAMP -> true;
                    default -> false;
                });
    }

    Type type() {
        return column.type();
    }

    /** Passes at least so many of the greatest or least values, with their equals. Files that have deletes prove nothing. */
    Expression extremes(boolean isGreatest, long rows) {
        Comparator<Values> byWorst = isGreatest
                ? Comparator.comparingLong(Values::lower)
                : Comparator.comparingLong(Values::upper).reversed();
        Queue<Values> best = new PriorityQueue<>(byWorst);
        long count = 0;
        for (ScanTask task : tasks(alwaysTrue())) {
            Values values = valuesIn(task).orElse(null);
            if (values != null && values.count() > 0 && task.deletes().isEmpty()) {
                best.add(values);
                count += values.count();
                while (best.size() > 1 && count - best.element().count() >= rows) {
                    count -= best.remove().count();
                }
            }
        }
        if (best.isEmpty() || count < rows) {
            return alwaysTrue();
        }
        return isGreatest
                ? atLeast(best.element().lower())
                : atMost(best.element().upper());
    }

    /** Passes at least those of this column's values that the other has in the files that its filter leaves. */
    Expression among(ColumnBounds other, Expression othersFilter) {
        LongSummaryStatistics bounds = new LongSummaryStatistics();
        int files = 0;
        for (ScanTask task : other.tasks(othersFilter)) {
            Values values = other.valuesIn(task).orElse(null);
            if (values == null || ++files > MOST_FILES_FOR_A_RANGE) {
                return alwaysTrue();
            }
            if (values.count() > 0) {
                bounds.accept(values.lower());
                bounds.accept(values.upper());
            }
        }
        return bounds.getCount() == 0 ? alwaysFalse() : and(atLeast(bounds.getMin()), atMost(bounds.getMax()));
    }

    Expression atLeast(long value) {
        return Operand.stored(column, value).map(Operand::atLeast).orElse(alwaysTrue());
    }

    private Expression atMost(long value) {
        return Operand.stored(column, value).map(Operand::atMost).orElse(alwaysTrue());
    }

    private Iterable<ScanTask> tasks(Expression filter) {
        return () -> new TaskListing(table.measuredFiles(filter));
    }

    private Optional<Values> valuesIn(ScanTask task) {
        FileEntry file = task.data().listed().entry();
        ColumnMetrics known = TrustedMetrics.of(
                file,
                file.getColumnsList().stream()
                        .filter(each -> each.getFieldId() == column.fieldId())
                        .findFirst()
                        .orElse(ColumnMetrics.getDefaultInstance()),
                type());
        long count = file.getRecordCount() - known.getNullCount();
        if (!known.hasNullCount() || (count > 0 && !(known.hasLower() && known.hasUpper()))) {
            return Optional.empty();
        }
        return Optional.of(
                count > 0
                        ? new Values(count, number(known.getLower()), number(known.getUpper()))
                        : new Values(0, 0, 0));
    }

    private long number(ByteString bound) {
        return Conversions.<Number>fromByteBuffer(type(), bound.asReadOnlyByteBuffer())
                .longValue();
    }
}
