package io.tallyhouse.postgres.types;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.math.LongMath;
import io.tallyhouse.postgres.wire.BackendWriter;
import io.tallyhouse.query.results.JsonValues;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.time.Period;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.PeriodDuration;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.complex.BaseListVector;
import org.apache.arrow.vector.types.Types;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.jspecify.annotations.Nullable;

/**
 * A column of a result.
 *
 * @param modifier a decimal's precision and scale, or -1
 */
public record PgColumn(String name, PgType type, int modifier) {
    private static final JsonFactory JSON = new JsonFactory();

    /** Structs, maps and lists of lists have no like in PostgreSQL, so they go as JSON. */
    public static PgColumn of(Field field) {
        boolean isList =
                field.getType() instanceof ArrowType.List || field.getType() instanceof ArrowType.FixedSizeList;
        boolean isArray = isList && !field.getChildren().getFirst().getType().isComplex();
        ArrowType type = (isArray ? field.getChildren().getFirst() : field).getType();
        int modifier = type instanceof ArrowType.Decimal decimal
                ? (decimal.getPrecision() << 16) + decimal.getScale() + 4
                : -1;
        return new PgColumn(field.getName(), new PgType(scalar(type), isArray), modifier);
    }

    public BackendWriter.FieldDescription described(boolean isBinary) {
        return new BackendWriter.FieldDescription(
                name, type.oid(), type.isArray() ? -1 : type.scalar().length, modifier, isBinary);
    }

    public @Nullable Object valueIn(FieldVector vector, int row) {
        if (!type.isArray() || vector.isNull(row)) {
            return scalarIn(vector, row);
        }
        BaseListVector lists = (BaseListVector) vector;
        TextForms.requireShort((long) Long.BYTES * (lists.getElementEndIndex(row) - lists.getElementStartIndex(row)));
        List<@Nullable Object> elements = new ArrayList<>();
        for (int index = lists.getElementStartIndex(row); index < lists.getElementEndIndex(row); index++) {
            elements.add(scalarIn(vector.getChildrenFromFields().getFirst(), index));
        }
        return elements;
    }

    /** Times in nanoseconds go as text, since PostgreSQL's types would round them. */
    private static PgScalar scalar(ArrowType type) {
        return switch (Types.getMinorTypeForArrowType(type)) {
            case BIT -> PgScalar.BOOL;
            case TINYINT, SMALLINT -> PgScalar.INT2;
            case INT -> PgScalar.INT4;
            case BIGINT -> PgScalar.INT8;
            case FLOAT4 -> PgScalar.FLOAT4;
            case FLOAT8 -> PgScalar.FLOAT8;
            case DECIMAL -> PgScalar.NUMERIC;
            case VARBINARY -> PgScalar.BYTEA;
            case DATEDAY -> PgScalar.DATE;
            case TIMEMICRO -> PgScalar.TIME;
            case TIMESTAMPSEC, TIMESTAMPMILLI, TIMESTAMPMICRO -> PgScalar.TIMESTAMP;
            case TIMESTAMPMICROTZ -> PgScalar.TIMESTAMPTZ;
            case INTERVALMONTHDAYNANO -> PgScalar.INTERVAL;
            default -> type.isComplex() ? PgScalar.JSON : PgScalar.TEXT;
        };
    }

    private @Nullable Object scalarIn(FieldVector vector, int row) {
        if (vector.isNull(row)) {
            return null;
        }
        return switch (type.scalar()) {
            case INT2, INT4, INT8, DATE, TIME -> ((Number) vector.getObject(row)).longValue();
            case TIMESTAMP, TIMESTAMPTZ -> micros((TimeStampVector) vector, row);
            case INTERVAL -> {
                PeriodDuration span = (PeriodDuration) vector.getObject(row);
                Period calendar = span.getPeriod();
                yield new PgInterval(span.getDuration().toNanos() / 1000, calendar.getDays(), calendar.getMonths());
            }
            case JSON -> json(vector, row);
            case TEXT -> JsonValues.text(vector, row);
            default -> vector.getObject(row);
        };
    }

    /** An infinity is the largest number in every unit. */
    private static long micros(TimeStampVector times, int row) {
        long perUnit = switch (times.getMinorType()) {
            case TIMESTAMPSEC -> 1_000_000;
            case TIMESTAMPMILLI -> 1_000;
            default -> 1;
        };
        return Math.max(-Long.MAX_VALUE, LongMath.saturatedMultiply(times.get(row), perUnit));
    }

    private static String json(FieldVector vector, int row) {
        StringWriter text = new StringWriter() {
            @Override
            public void write(char[] more, int offset, int length) {
                TextForms.requireShort(getBuffer().length() + length);
                super.write(more, offset, length);
            }
        };
        try (JsonGenerator json = JSON.createGenerator(text)) {
            new JsonValues(json).write(vector, row);
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return text.toString();
    }
}
