package io.tallyhouse.model.catalog;

import com.google.common.primitives.Ints;
import io.tallyhouse.model.Failure;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.Types;

/** A table's rule that rows go once the time in one of their columns is so many days old. See journal/design/row-expiry.md. */
public record RowExpiry(Types.NestedField column, int days) {
    public static final String COLUMN = "rows.expire.column";
    public static final String DAYS = "rows.expire.days";

    /** The key in a snapshot's summary that gives the day before which it removed rows. */
    public static final String BEFORE = "tallyhouse.expired-before";

    private static final int MAX_DAYS = 36_600;

    /** Empty if the table has none. Properties that do not fit it are {@code INVALID}. */
    public static Optional<RowExpiry> of(Map<String, String> properties, Schema schema) {
        if (!properties.containsKey(COLUMN) && !properties.containsKey(DAYS)) {
            return Optional.empty();
        }
        String name = properties.getOrDefault(COLUMN, "");
        Types.NestedField column = schema.asStruct().field(name);
        column = column == null ? schema.asStruct().caseInsensitiveField(name) : column;
        if (column == null
                || !Set.of(TypeID.DATE, TypeID.TIMESTAMP).contains(column.type().typeId())) {
            throw Failure.INVALID.because(
                    "property %s must name a top-level date or timestamp, and '%s' is none".formatted(COLUMN, name));
        }
        String text = properties.getOrDefault(DAYS, "");
        Integer days = Ints.tryParse(text.strip());
        if (days == null || days < 1 || days > MAX_DAYS) {
            throw Failure.INVALID.because(
                    "property %s must be a whole number from 1 to %d, not '%s'".formatted(DAYS, MAX_DAYS, text));
        }
        if (properties.getOrDefault("compaction.enabled", "").strip().equalsIgnoreCase("false")) {
            throw Failure.INVALID.because(
                    "rows expire as a part of compaction, so %s needs compaction.enabled".formatted(COLUMN));
        }
        return Optional.of(new RowExpiry(column, days));
    }

    /** Whole days of UTC go at once, so that a table which is partitioned by day loses only whole files. */
    public LocalDate firstDayKept(Instant now) {
        return LocalDate.ofInstant(now, ZoneOffset.UTC).minusDays(days);
    }

    /** The least value that is kept, as Iceberg stores it. */
    public long leastKept(LocalDate firstDay) {
        return column.type().typeId() == TypeID.DATE
                ? firstDay.toEpochDay()
                : TimeUnit.DAYS.toMicros(firstDay.toEpochDay());
    }
}
