package io.tallyhouse.query.engine.write;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Ints;
import io.tallyhouse.data.partition.Derivation;
import io.tallyhouse.data.partition.Partition;
import io.tallyhouse.data.partition.Partitioner;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.query.engine.syntax.Sql;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * A spec in SQL, which only has to group the rows as {@link Partitioner} does. A file's partition is what that makes of
 * its first row, but for a bucket, whose source may be too long to bring into the node.
 */
record Partitioning(PartitionSpec spec) {
    private static final Pattern KEY_IN_PATH = Pattern.compile("=([^/]*)/");

    List<String> keys() {
        return spec.fields().stream()
                .filter(field -> !field.transform().isVoid())
                .map(this::key)
                .toList();
    }

    /** A list, as text, of as much of a row's values as decides its partition. */
    String sourceValues() {
        return "CAST([%s] AS VARCHAR[])".formatted(Sql.list(spec.fields(), this::sourceValue));
    }

    /** @param path has a directory {@code name=value} for each of the {@link #keys} */
    Partition partition(JsonNode sourceValues, String path) {
        Partition derived = new Partitioner(spec)
                .ofSources(position -> sourceValues.hasNonNull(position)
                        ? parse(
                                sourceValues.get(position).asText(),
                                type(spec.fields().get(position)))
                        : null);
        Iterator<MatchResult> keys = KEY_IN_PATH.matcher(path).results().iterator();
        List<@Nullable Object> values = new ArrayList<>();
        for (PartitionField field : spec.fields()) {
            String key = field.transform().isVoid() ? "" : keys.next().group(1);
            values.add(isBucket(field) ? Ints.tryParse(key) : derived.values().get(values.size()));
        }
        return new Partition(values);
    }

    private String sourceValue(PartitionField field) {
        if (field.transform().isVoid() || isBucket(field)) {
            return "NULL";
        }
        // What is left of a longer value is still refused, even if it is bytes in hexadecimal.
        return "left(CAST(%s AS VARCHAR), %d)".formatted(plain(field), 2 * Partitions.MAX_BYTES);
    }

    private boolean isBucket(PartitionField field) {
        return !field.transform().isVoid()
                && new Derivation(field.transform(), type(field)).kind() == Derivation.Kind.BUCKET;
    }

    private String key(PartitionField field) {
        String value = source(field);
        Derivation derivation = new Derivation(field.transform(), type(field));
        int width = derivation.width();
        return switch (derivation.kind()) {
            case YEAR -> calendarKey(field, "year(%1$s)");
            case MONTH -> calendarKey(field, "year(%1$s) * 12 + month(%1$s)");
            case DAY -> derivation.isDate() ? plain(field) : floor(plain(field), Derivation.DAY_MICROS);
            case HOUR -> floor(plain(field), Derivation.HOUR_MICROS);
            case BUCKET -> "(murmur3(%s) & 2147483647) %% %d".formatted(hashedBytes(field), width);
            // A directory's name is short, and a NULL in it looks like a string.
            case IDENTITY -> "md5(CAST(%s AS VARCHAR))".formatted(plain(field));
            case TRUNCATE ->
                switch (type(field).typeId()) {
                    case STRING, BINARY -> "md5(%s[1:%d])".formatted(value, width);
                    default -> floor(unscaled(value), width);
                };
            case VOID -> "NULL";
        };
    }

    /** With a time zone, DuckDB counts the years before 1 upwards again. An infinity has no year. */
    private String calendarKey(PartitionField field, String parts) {
        String value = source(field);
        String zoneless =
                type(field).typeId() == Type.TypeID.DATE ? value : "make_timestamp(epoch_us(%s))".formatted(value);
        return "coalesce(%s, %s)".formatted(parts.formatted(zoneless), plain(field));
    }

    /** In hexadecimal, as Iceberg's specification has them hashed. */
    private String hashedBytes(PartitionField field) {
        String value = source(field);
        return switch (type(field).typeId()) {
            case STRING, BINARY -> "hex(%s)".formatted(value);
            case UUID -> "replace(CAST(%s AS VARCHAR), '-', '')".formatted(value);
            case DECIMAL ->
                "regexp_replace(lpad(hex(%s), 32, '0'), '^(?:00)+([0-7])|^(?:FF)+([89A-F])', '\\1\\2')"
                        .formatted(unscaled(value));
            default -> "little_endian(lpad(hex(CAST(%s AS BIGINT)), 16, '0'))".formatted(plain(field));
        };
    }

    /** Times as the numbers that are stored, and bytes in hexadecimal. */
    private String plain(PartitionField field) {
        return (switch (type(field).typeId()) {
                    case DATE -> "(%s - DATE '1970-01-01')";
                    case TIME -> "epoch_us(%s)";
                    // DuckDB gives NULL for an infinity, which it stores as the greatest number or its negative.
                    case TIMESTAMP ->
                        "coalesce(epoch_us(%1$s), (2 * CAST(%1$s = 'infinity' AS BIGINT) - 1) * " + Long.MAX_VALUE
                                + ")";
                    case BINARY -> "hex(%s)";
                    default -> "%s";
                })
                .formatted(source(field));
    }

    private static Object parse(String text, Type type) {
        return switch (type.typeId()) {
            case BOOLEAN -> Boolean.valueOf(text);
            case INTEGER, DATE -> Integer.valueOf(text);
            case LONG, TIME, TIMESTAMP -> Long.valueOf(text);
            case FLOAT -> Float.valueOf(inJava(text));
            case DOUBLE -> Double.valueOf(inJava(text));
            case DECIMAL -> new BigDecimal(text);
            case UUID -> UUID.fromString(text);
            case BINARY -> ByteBuffer.wrap(HexFormat.of().parseHex(text));
            default -> text;
        };
    }

    private static String inJava(String number) {
        return number.replace("inf", "Infinity").replaceFirst("-?nan", "NaN");
    }

    private static String unscaled(String number) {
        return "CAST(replace(CAST(%s AS VARCHAR), '.', '') AS HUGEINT)".formatted(number);
    }

    /** DuckDB's division rounds towards zero. */
    private static String floor(String number, long divisor) {
        return "(%s // %d - CAST(%s %% %d < 0 AS INTEGER))".formatted(number, divisor, number, divisor);
    }

    private Type type(PartitionField field) {
        return spec.schema().findType(field.sourceId());
    }

    private String source(PartitionField field) {
        Map<Integer, Integer> parents = TypeUtil.indexParents(spec.schema().asStruct());
        List<Types.NestedField> path = new ArrayList<>();
        for (Integer id = field.sourceId(); id != null; id = parents.get(id)) {
            path.addFirst(spec.schema().findField(id));
        }
        String value = Sql.name(path.removeFirst().name());
        for (Types.NestedField member : path) {
            value = "struct_extract(%s, %s)".formatted(value, Sql.string(member.name()));
        }
        return value;
    }
}
