package io.tallyhouse.bench.mixed;

import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.data.pruning.Filter;
import org.apache.iceberg.expressions.Expressions;

/** The days that a listing asks for, counted from that of the run. Whole days, so that its rows are exactly known. */
enum Days {
    TODAY(0, 1),
    WEEK(-6, 1),
    HALF_YEAR(-Shapes.BACKFILL_DAYS, 1),
    /** Of the largest table, from before any backfill. */
    THOUSAND_FILES(-Shapes.BACKFILL_DAYS - 1000 / MixScheduler.LARGEST_TABLES_FILES_A_DAY, -Shapes.BACKFILL_DAYS);

    private final long fromMicros;
    private final long toMicros;
    private final String filter;

    Days(int from, int to) {
        fromMicros = Plan.startOfDayMicros(from);
        toMicros = Plan.startOfDayMicros(to);
        filter = Filter.of(
                        EventFile.schema(2),
                        Expressions.and(
                                Expressions.greaterThanOrEqual(EventFile.TIME_COLUMN, fromMicros),
                                Expressions.lessThan(EventFile.TIME_COLUMN, toMicros)))
                .toJson();
    }

    String filter() {
        return filter;
    }

    boolean has(EventFile file) {
        return file.timeMicros() >= fromMicros && file.timeMicros() < toMicros;
    }
}
