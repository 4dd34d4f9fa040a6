package io.tallyhouse.query.engine.write;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.syntax.Sql;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** A spec in SQL, which only has to group the rows. A file's partition is what Iceberg makes of its first row. */
record Partitioning(PartitionSpec spec) {
    private static final long HOUR_MICROS = 3_600_000_000L;

    List<String> keys() {
        return spec.fields().stream()
                .filter(field -> !field.transform().isVoid())
                .map(this::key)
                .toList();
    }

    /** A list, as text, of the values that a row is partitioned by. */
    String sourceValues() {
        return "CAST([%s] AS VARCHAR[])"
                .formatted(Sql.list(
                        spec.fields(),
                        field -> field.transform().isVoid() ? "NULL" : "CAST(%s AS VARCHAR)".formatted(plain(field))));
    }

    @SuppressWarnings("unchecked")
    StructLike partition(JsonNode sourceValues) {
        PartitionData partition = new PartitionData(spec.partitionType());
        for (int position = 0; position < spec.fields().size(); position++) {
            PartitionField field = spec.fields().get(position);
            if (sourceValues.hasNonNull(position)) {
                Object value = parse(sourceValues.get(position).asText(), type(field));
                partition.set(
                        position,
                        ((Transform<Object, ?>) field.transform())
                                .bind(type(field))
                                .apply(value));
            }
        }
        return partition;
    }

    private String key(PartitionField field) {
        String value = source(field);
        String transform = field.transform().toString();
        int width = transform.endsWith("]") ? Integer.parseInt(transform.replaceAll("\\D", "")) : 0;
        return switch (transform.replaceFirst("\\[.*", "")) {
            case "year" -> "year(%s)".formatted(value);
            case "month" -> "year(%s) * 12 + month(%s)".formatted(value, value);
            case "day" -> floor("epoch_us(%s)".formatted(value), 24 * HOUR_MICROS);
            case "hour" -> floor("epoch_us(%s)".formatted(value), HOUR_MICROS);
            case "bucket" -> "(murmur3(%s) & 2147483647) %% %d".formatted(hashedBytes(field), width);
            // A directory's name is short, and a NULL in it looks like a string.
            case "identity" -> "md5(CAST(%s AS VARCHAR))".formatted(plain(field));
            case "truncate" ->
                switch (type(field).typeId()) {
                    case STRING, BINARY -> "md5(%s[1:%d])".formatted(value, width);
                    default -> floor(unscaled(value), width);
                };
            default -> throw Failure.UNSUPPORTED.because("SQL cannot write partitions by " + transform);
        };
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

    /** Times as numbers, and bytes in hexadecimal. */
    private String plain(PartitionField field) {
        return (switch (type(field).typeId()) {
                    case DATE -> "(%s - DATE '1970-01-01')";
                    case TIME, TIMESTAMP -> "epoch_us(%s)";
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
