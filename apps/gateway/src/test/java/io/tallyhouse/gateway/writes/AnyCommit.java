package io.tallyhouse.gateway.writes;

import com.google.protobuf.ByteString;
import io.tallyhouse.gateway.http.AnyJson;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.model.store.UploadReceipts;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SingleValueParser;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.ByteBuffers;

/** The bodies of commits to a table with a column of every type. About half are sound. */
final class AnyCommit {
    static final TableId TABLE = new TableId(5, 1, 7);
    static final UploadReceipts RECEIPTS = new UploadReceipts(new ClusterSecret("x".repeat(40)));

    private static final List<String> TYPES = List.of(
            "int long float double date time timestamp timestamptz string uuid boolean binary fixed[3] decimal(9,2)"
                    .split(" "));
    private static final Schema SCHEMA = new Schema(IntStream.range(0, TYPES.size())
            .mapToObj(index -> NestedField.optional(index + 1, "c" + index, Types.fromTypeName(TYPES.get(index))))
            .toList());
    private static final PartitionSpec BY_DAY = PartitionSpec.builderFor(SCHEMA)
            .withSpecId(1)
            .day("c7")
            .identity("c8")
            .identity("c6")
            .build();
    static final TableLayout LAYOUT = new TableLayout(
            Definition.newBuilder().setLastColumnId(TYPES.size() + 1).build(),
            SCHEMA,
            Map.of(0, PartitionSpec.unpartitioned(), 1, BY_DAY),
            TableLayout.measuredColumns(SCHEMA));

    private final Random random;
    private final AnyJson any;

    AnyCommit(long seed) {
        random = new Random(seed);
        any = new AnyJson(random);
    }

    byte[] next() {
        Map<String, Object> body = new LinkedHashMap<>();
        boolean isHex = random.nextBoolean();
        body.put("table-uuid", TABLE.toString());
        body.put("operation", any.oneOf(List.of("append", "overwrite", "delete", "replace")));
        sometimes(body, "hex-bounds", isHex);
        sometimes(body, "schema-id", 0);
        sometimes(body, any.oneOf(List.of("base-snapshot-id", "read-snapshot-id")), random.nextInt(99));
        sometimes(body, any.oneOf(List.of("unedited-since", "unimported-since")), random.nextInt(99));
        sometimes(body, "summary", new LinkedHashMap<>(Map.of("wrîter", "é" + random.nextInt())));
        sometimes(body, "remove-files", several(random.nextInt(4), _ -> TablePaths.uri(TABLE, path())));
        body.put("add-files", several(random.nextInt(50) == 0 ? 30 : random.nextInt(4), _ -> file(isHex)));
        while (random.nextInt(3) == 0) {
            spoil(body);
        }
        byte[] text = any.spell(body);
        return random.nextInt(5) == 0 ? any.damage(text) : text;
    }

    private Map<String, Object> file(boolean isHex) {
        Map<String, Object> file = new LinkedHashMap<>();
        String path = path();
        file.put("content", any.oneOf(List.of("data", "DATA", "data", "position-deletes", "EQUALITY_DELETES")));
        file.put("file-path", TablePaths.uri(TABLE, path));
        file.put("file-format", any.oneOf(List.of("parquet", "PARQUET", "avro")));
        file.put("record-count", random.nextInt(1000));
        file.put("file-size-in-bytes", 77);
        file.put("equality-ids", several(2, index -> index + 1));
        PartitionSpec spec = LAYOUT.spec(random.nextInt(2));
        file.put("spec-id", spec.specId());
        List<NestedField> fields = spec.partitionType().fields();
        file.put(
                "partition",
                several(fields.size(), index -> bound(fields.get(index).type(), number(), false)));
        StoredObject object = new StoredObject(TablePaths.key(TABLE, path), 1, 77, 2, 0, ByteString.EMPTY);
        sometimes(file, UploadReceipts.FIELD, RECEIPTS.issue(object));
        sometimes(file, "split-offsets", several(2, index -> 4 + index));
        sometimes(file, "key-metadata", "0aFF");
        sometimes(file, "sort-order-id", 1);
        List<Integer> ids = columns();
        for (String counts : List.of("value-counts", "null-value-counts", "nan-value-counts", "column-sizes")) {
            sometimes(file, counts, statistic(random.nextInt(4) == 0 ? columns() : ids, _ -> random.nextInt(3)));
        }
        int low = number();
        int high = low + random.nextInt(9);
        file.put("lower-bounds", statistic(ids, id -> bound(SCHEMA.findType(id), low, isHex)));
        file.put("upper-bounds", statistic(ids, id -> bound(SCHEMA.findType(id), high, isHex)));
        return file;
    }

    /** With one that has been dropped, and at times one that the table never had. */
    private List<Integer> columns() {
        List<Integer> ids = new ArrayList<>(IntStream.rangeClosed(1, TYPES.size() + (random.nextInt(9) == 0 ? 2 : 1))
                .boxed()
                .toList());
        if (random.nextBoolean()) {
            Collections.shuffle(ids, random);
        }
        return random.nextInt(3) == 0 ? ids.subList(0, random.nextInt(4)) : ids;
    }

    private Map<String, Object> statistic(List<Integer> ids, Function<Integer, Object> values) {
        Map<String, Object> statistic = new LinkedHashMap<>();
        statistic.put("keys", new ArrayList<>(ids));
        statistic.put(
                "values",
                several(ids.size(), index -> random.nextInt(40) == 0 ? AnyJson.NULL : values.apply(ids.get(index))));
        return statistic;
    }

    /** It grows with the number. */
    private Object bound(Type type, int number, boolean isHex) {
        if (type == null) {
            return "00";
        }
        Object value = switch (type.typeId()) {
            case INTEGER, DATE -> number;
            case FLOAT -> number / 4f;
            case DOUBLE -> number / 3.0;
            case TIME -> TimeUnit.HOURS.toMicros(12) + number * 1_250L;
            case STRING -> "41" + (2_000_000 + number) + (number % 2 == 0 ? "0" : "é");
            case UUID -> new UUID(number, 1);
            case BOOLEAN -> number > 0;
            case BINARY, FIXED ->
                ByteBuffer.allocate(4).putInt(2_000_000 + number).position(1).slice();
            case DECIMAL -> BigDecimal.valueOf(number, 2);
            default -> number * 1_000_000_250L;
        };
        if (isHex) {
            HexFormat hex =
                    random.nextBoolean() ? HexFormat.of() : HexFormat.of().withUpperCase();
            return hex.formatHex(ByteBuffers.toByteArray(Conversions.toByteBuffer(type, value)));
        }
        String json = SingleValueParser.toJson(type, value);
        return json.startsWith("\"")
                ? json.substring(1, json.length() - 1).replace("+00:00", random.nextBoolean() ? "Z" : "+00:00")
                : new AnyJson.Bare(json);
    }

    /** Replaces, removes or adds one value, at any depth. */
    @SuppressWarnings("unchecked")
    private void spoil(Object container) {
        List<Object> values =
                container instanceof Map<?, ?> map ? new ArrayList<>(map.values()) : (List<Object>) container;
        List<Object> inner = values.stream()
                .filter(value -> value instanceof Map || value instanceof List)
                .toList();
        if (!inner.isEmpty() && random.nextInt(4) > 0) {
            spoil(any.oneOf(inner));
        } else if (container instanceof Map<?, ?> map) {
            List<String> names = new ArrayList<>(((Map<String, Object>) map).keySet());
            names.addAll(List.of("data-sequence-number", "referenced-data-file"));
            ((Map<String, Object>) map)
                    .compute(any.oneOf(names), (_, _) -> random.nextInt(5) == 0 ? null : any.value(1));
        } else if (values.isEmpty() || random.nextInt(5) == 0) {
            values.add(any.value(1));
        } else {
            values.set(random.nextInt(values.size()), random.nextInt(4) == 0 ? 3 : any.value(1));
        }
    }

    private int number() {
        return random.nextInt(-900_000, 900_000);
    }

    private String path() {
        return "data/" + random.nextInt(1000) + any.oneOf(List.of(".parquet", "/é"));
    }

    private void sometimes(Map<String, Object> object, String name, Object value) {
        if (random.nextBoolean()) {
            object.put(name, value);
        }
    }

    private static List<Object> several(int count, Function<Integer, Object> item) {
        return new ArrayList<>(IntStream.range(0, count).boxed().map(item).toList());
    }
}
