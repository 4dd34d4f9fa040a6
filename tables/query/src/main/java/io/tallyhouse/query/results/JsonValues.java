package io.tallyhouse.query.results;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float4Vector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.IntervalMonthDayNanoVector;
import org.apache.arrow.vector.TimeMicroVector;
import org.apache.arrow.vector.TimeNanoVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.UInt8Vector;
import org.apache.arrow.vector.ValueVector;
import org.apache.arrow.vector.complex.BaseListVector;
import org.apache.arrow.vector.complex.MapVector;
import org.apache.arrow.vector.complex.StructVector;
import org.apache.arrow.vector.types.pojo.ArrowType;

/** Writes Arrow's values in Iceberg's JSON forms, so that none is rounded; but a struct is keyed by its fields' names. */
public record JsonValues(JsonGenerator json) {
    public void write(ValueVector column, int row) throws IOException {
        if (column.isNull(row)) {
            json.writeNull();
            return;
        }
        switch (column) {
            case BitVector flags -> json.writeBoolean(flags.get(row) != 0);
            case UInt8Vector unsigned -> json.writeNumber(unsigned.getObjectNoOverflow(row));
            case BaseIntVector whole -> json.writeNumber(whole.getValueAsLong(row));
            case Float4Vector real -> json.writeNumber(real.get(row));
            case Float8Vector real -> json.writeNumber(real.get(row));
            case DecimalVector decimal -> writeDecimal(decimal.getObject(row));
            case MapVector map -> writeMap(map, row);
            case BaseListVector list ->
                writeAll(((FieldVector) column).getChildrenFromFields().getFirst(), list, row);
            case StructVector struct -> writeStruct(struct, row);
            default -> json.writeString(text(column, row));
        }
    }

    /** A sum of integers is a decimal with no fraction, and is expected to be a number. */
    private void writeDecimal(BigDecimal value) throws IOException {
        if (value.scale() == 0) {
            json.writeNumber(value.toBigInteger());
        } else {
            json.writeString(value.toPlainString());
        }
    }

    private void writeMap(MapVector map, int row) throws IOException {
        List<FieldVector> entries = map.getDataVector().getChildrenFromFields();
        json.writeStartObject();
        json.writeFieldName("keys");
        writeAll(entries.getFirst(), map, row);
        json.writeFieldName("values");
        writeAll(entries.getLast(), map, row);
        json.writeEndObject();
    }

    private void writeAll(ValueVector elements, BaseListVector list, int row) throws IOException {
        json.writeStartArray();
        for (int index = list.getElementStartIndex(row); index < list.getElementEndIndex(row); index++) {
            write(elements, index);
        }
        json.writeEndArray();
    }

    private void writeStruct(StructVector struct, int row) throws IOException {
        json.writeStartObject();
        for (FieldVector field : struct.getChildrenFromFields()) {
            json.writeFieldName(field.getName());
            write(field, row);
        }
        json.writeEndObject();
    }

    /** A value that is not nested, and not null. */
    public static String text(ValueVector column, int row) {
        return switch (column) {
            case DateDayVector days -> date(days.get(row));
            case TimeMicroVector micros -> time(Duration.of(micros.get(row), ChronoUnit.MICROS));
            case TimeNanoVector nanos -> time(Duration.ofNanos(nanos.get(row)));
            case TimeStampVector times ->
                timestamp(
                        times.get(row), (ArrowType.Timestamp) column.getField().getType());
            case IntervalMonthDayNanoVector intervals ->
                intervals.getObject(row).toISO8601IntervalString();
            default ->
                column.getObject(row) instanceof byte[] bytes
                        ? HexFormat.of().withUpperCase().formatHex(bytes)
                        : String.valueOf(column.getObject(row));
        };
    }

    private static String date(int days) {
        return Math.abs(days) == Integer.MAX_VALUE
                ? infinity(days)
                : LocalDate.ofEpochDay(days).toString();
    }

    private static String time(Duration sinceMidnight) {
        return sinceMidnight.toDays() == 1
                ? "24:00:00"
                : DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.MIDNIGHT.plus(sinceMidnight));
    }

    private static String timestamp(long value, ArrowType.Timestamp type) {
        if (Math.abs(value) == Long.MAX_VALUE) {
            return infinity(value);
        }
        ChronoUnit unit = switch (type.getUnit()) {
            case SECOND -> ChronoUnit.SECONDS;
            case MILLISECOND -> ChronoUnit.MILLIS;
            case MICROSECOND -> ChronoUnit.MICROS;
            case NANOSECOND -> ChronoUnit.NANOS;
        };
        return DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(
                        Instant.EPOCH.plus(value, unit).atOffset(ZoneOffset.UTC))
                + (type.getTimezone() == null ? "" : "+00:00");
    }

    /** DuckDB's infinite dates and times are the largest values of their integers. */
    private static String infinity(long sign) {
        return sign > 0 ? "infinity" : "-infinity";
    }
}
