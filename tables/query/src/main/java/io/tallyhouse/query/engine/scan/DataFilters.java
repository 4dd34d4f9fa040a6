package io.tallyhouse.query.engine.scan;

import static org.apache.iceberg.expressions.Expressions.alwaysFalse;
import static org.apache.iceberg.expressions.Expressions.alwaysTrue;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.tallyhouse.query.engine.syntax.Sql;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Type;

/** Turns a statement's {@link DataLimit}s into filters, for the snapshots that it reads. See journal/design/pruning-by-data.md. */
final class DataFilters {
    /** Runs an aggregate of one column over the files that a filter leaves. */
    interface Probe {
        String run(PinnedTable table, int position, Expression filter, String aggregate);
    }

    /** Reading fewer costs less than asking for their statistics. */
    private static final int FEWEST_FILES = 4;

    /** Each costs a listing. */
    private static final int MOST_LIMITS = 16;

    private final IntFunction<PinnedTable> tables;
    private final IntFunction<Expression> plannedFilters;
    private final Probe probe;
    private final Map<DataLimit, Expression> known = new HashMap<>();

    /** Both are by the ids of scans. */
    DataFilters(IntFunction<PinnedTable> tables, IntFunction<Expression> plannedFilters, Probe probe) {
        this.tables = tables;
        this.plannedFilters = plannedFilters;
        this.probe = probe;
    }

    Demands.Demand narrowed(int scanId, Demands.Demand demand) {
        boolean isLimited =
                demand.readings().stream().anyMatch(reading -> !reading.limits().isEmpty())
                        && demand.readings().stream()
                                .noneMatch(reading -> reading.limits().isEmpty()
                                        && reading.filter().op() == Expression.Operation.TRUE);
        if (!isLimited || !tables.apply(scanId).hasAtLeast(FEWEST_FILES, plannedFilters.apply(scanId))) {
            return demand;
        }
        Expression needed = alwaysFalse();
        for (Demands.Reading reading : demand.readings()) {
            needed = Expressions.or(
                    needed, reading.limits().stream().map(this::filter).reduce(reading.filter(), Expressions::and));
        }
        return demand.only(needed);
    }

    private Expression filter(DataLimit limit) {
        if (!known.containsKey(limit) && known.size() < MOST_LIMITS) {
            known.put(
                    limit,
                    bounds(limit.column()).flatMap(own -> filter(limit, own)).orElse(alwaysTrue()));
        }
        return known.getOrDefault(limit, alwaysTrue());
    }

    private Optional<Expression> filter(DataLimit limit, ColumnBounds own) {
        return switch (limit) {
            case DataLimit.Extreme extreme -> Optional.of(own.extremes(extreme.isGreatest(), extreme.rows()));
            case DataLimit.FromGreatestOf from ->
                alike(own, from.other())
                        .filter(_ -> from.slackMicros() == 0 || own.type().typeId() == Type.TypeID.TIMESTAMP)
                        .flatMap(other -> greatest(from.other(), other))
                        .map(value -> own.atLeast(LongMath.saturatedSubtract(value, from.slackMicros())));
            case DataLimit.Among among ->
                alike(own, among.other())
                        .map(other -> own.among(
                                other, plannedFilters.apply(among.other().scanId())))
                        .map(values -> among.matchesNulls()
                                ? Expressions.or(
                                        values, Expressions.isNull(own.column().name()))
                                : values);
        };
    }

    /** It is read from the few files that may hold it. Empty if there is none, or if it is infinite. */
    private Optional<Long> greatest(DataLimit.Column column, ColumnBounds bounds) {
        String aggregate = switch (bounds.type().typeId()) {
            case TIMESTAMP -> "epoch_us(max(%s))";
            case DATE -> "date_diff('day', DATE '1970-01-01', max(%s))";
            default -> "max(%s)";
        };
        return Optional.ofNullable(Longs.tryParse(probe.run(
                bounds.table(),
                column.position(),
                filter(new DataLimit.Extreme(column, true, 1)),
                aggregate.formatted(Sql.name(bounds.column().name())))));
    }

    private Optional<ColumnBounds> alike(ColumnBounds own, DataLimit.Column other) {
        return bounds(other).filter(found -> found.type().equals(own.type()));
    }

    private Optional<ColumnBounds> bounds(DataLimit.Column column) {
        return ColumnBounds.of(tables.apply(column.scanId()), column.position());
    }
}
