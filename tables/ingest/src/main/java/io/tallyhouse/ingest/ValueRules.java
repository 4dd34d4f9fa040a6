package io.tallyhouse.ingest;

import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.data.maps.MapKeys;
import io.tallyhouse.data.parquet.FileShape;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.DateTimeUtil;
import org.jspecify.annotations.Nullable;

/** Refuses a decoded row with a value that Parquet can hold and its column cannot. */
public final class ValueRules {
    /** From these on, Spark's two calendars agree, and so do their zones' offsets. */
    private static final long FIRST_SHARED_DAY = LocalDate.of(1582, 10, 15).toEpochDay();

    private static final long FIRST_SHARED_MICROS = DateTimeUtil.isoTimestampToMicros("1900-01-01T00:00:00");

    private final Schema schema;
    private final boolean hasOldDates;
    private final boolean hasOldTimestamps;

    public ValueRules(Schema schema, WriterNotes notes) {
        this.schema = schema;
        this.hasOldDates = notes.hasOldCalendar();
        this.hasOldTimestamps = notes.hasOldTimestamps();
    }

    public void check(StructLike row) {
        check(row, schema.columns());
    }

    private void check(StructLike struct, List<NestedField> fields) {
        for (int position = 0; position < fields.size(); position++) {
            check(struct.get(position, Object.class), fields.get(position));
        }
    }

    private void check(@Nullable Object value, NestedField field) {
        if (value == null) {
            if (field.isRequired()) {
                throw refusal(field, "is required, and has a null");
            }
            return;
        }
        switch (field.type()) {
            case Types.StructType struct -> check((StructLike) value, struct.fields());
            case Types.ListType list ->
                checkAll((Collection<?>) value, list.fields().getFirst());
            case Types.MapType map -> {
                Map<?, ?> entries = (Map<?, ?>) value;
                checkAll(entries.keySet(), map.fields().getFirst());
                checkAll(entries.values(), map.fields().getLast());
                if (MapKeys.repeatIn(entries)) {
                    throw refusal(field, "has a key twice");
                }
            }
            case Types.StringType _ -> {
                if (!UnsafeByteOperations.unsafeWrap((ByteBuffer) value).isValidUtf8()) {
                    throw refusal(field, "has text that is not UTF-8");
                }
            }
            default -> {
                if (!FileShape.isInRange(value, field.type())) {
                    throw refusal(field, "has a value outside the range of " + field.type());
                }
                if (isOfOldCalendar(value, field)) {
                    throw refusal(
                            field,
                            "has an early date in Spark's old calendar, which would shift; write the file again with"
                                    + " spark.sql.parquet.datetimeRebaseModeInWrite and int96RebaseModeInWrite set to CORRECTED");
                }
            }
        }
    }

    private boolean isOfOldCalendar(Object value, NestedField field) {
        return switch (field.type().typeId()) {
            case DATE -> hasOldDates && (Integer) value < FIRST_SHARED_DAY;
            case TIMESTAMP -> hasOldTimestamps && (Long) value < FIRST_SHARED_MICROS;
            default -> false;
        };
    }

    private void checkAll(Collection<?> values, NestedField field) {
        values.forEach(value -> check(value, field));
    }

    private RequestException refusal(NestedField field, String problem) {
        return Failure.INVALID.because("column '%s' %s".formatted(schema.findColumnName(field.fieldId()), problem));
    }
}
