package io.tallyhouse.query.engine.scan;

import io.tallyhouse.data.columns.DeclaredTypes;
import io.tallyhouse.data.columns.StoredColumn;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.child.JsonLabel;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.SqlTypes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * The expressions that read files of one layout in a table's schema. Fields are matched by id at every depth, which
 * DuckDB does only at the top: it reads a renamed nested field as NULL.
 *
 * @param constants by field id, what each file's partition says of columns that it lacks
 */
record Projection(StoredColumn root, Map<Integer, String> constants) {
    private static final String INTEGERS = "U?(TINYINT|SMALLINT|INTEGER|BIGINT)";

    /** The file's columns go by position, since their names may be anything. */
    String columnNames() {
        return Sql.list(IntStream.range(0, root.children().size()).boxed().toList(), Projection::columnName);
    }

    /** A field at the top or inside structs, as SQL reads it. */
    String field(Types.NestedField field) {
        return find(root, this::column, field.fieldId(), field).orElseGet(() -> missing(field));
    }

    /** The same, but never as a constant. A filter on it may then skip fewer row groups. */
    String varyingField(Types.NestedField field) {
        return has(field.fieldId()) || constants.containsKey(field.fieldId())
                ? field(field)
                : "CASE WHEN file_index IS NULL THEN %1$s ELSE %1$s END".formatted(missing(field));
    }

    String field(int id, Type type) {
        return field(plain(id, type));
    }

    /**
     * A field that deletes match on. As in the rows, the partition gives it only inside a struct that is there.
     *
     * @param structId null for a field at the top
     */
    String key(int id, @Nullable Integer structId, Type type) {
        return structId == null || has(id)
                ? field(id, type)
                : "CASE WHEN %s IS NOT NULL THEN %s END"
                        .formatted(find(root, this::column, structId, null).orElse("NULL"), missing(plain(id, type)));
    }

    boolean has(int id) {
        return find(root, Projection::columnName, id, null).isPresent();
    }

    /** @param field null to take it as it is stored, for a field that the table has dropped */
    private Optional<String> find(
            StoredColumn struct, IntFunction<String> access, int id, Types.@Nullable NestedField field) {
        for (int position = 0; position < struct.children().size(); position++) {
            StoredColumn child = struct.children().get(position);
            if (Objects.equals(child.id(), id)) {
                return Optional.of(
                        field == null ? access.apply(position) : convert(access.apply(position), child, field, 0));
            }
            if (child.type().equals(StoredColumn.STRUCT)) {
                String value = access.apply(position);
                Optional<String> nested = find(child, inner -> member(value, inner), id, field);
                if (nested.isPresent()) {
                    return nested;
                }
            }
        }
        return Optional.empty();
    }

    private static Types.NestedField plain(int id, Type type) {
        return Types.NestedField.optional(id, "key", type);
    }

    private String missing(Types.NestedField field) {
        return "CAST((%s) AS %s)".formatted(constants.getOrDefault(field.fieldId(), "NULL"), SqlTypes.readName(field));
    }

    /** Returns the very same text if nothing needs changing, which keeps DuckDB's filters and projections pushed down. */
    private String convert(String value, StoredColumn stored, Types.NestedField field, int depth) {
        Type type = field.type();
        String item = "item" + depth;
        if (type instanceof Types.StructType struct && stored.type().equals(StoredColumn.STRUCT)) {
            return struct(value, stored, struct, depth);
        }
        if (type instanceof Types.ListType list && stored.type().equals(StoredColumn.LIST)) {
            String element = convert(
                    item,
                    stored.children().getFirst(),
                    DeclaredTypes.part(field, list.fields().getFirst()),
                    depth + 1);
            // DuckDB writes a null struct as two nulls, and may then take a field for always null. A copy has no
            // counts.
            boolean isSame = element.equals(item) && !list.elementType().isStructType();
            return isSame ? value : "list_transform(%s, lambda %s: %s)".formatted(value, item, element);
        }
        if (type instanceof Types.MapType map && stored.type().equals(StoredColumn.MAP)) {
            String key = convert(
                    member(item, 0),
                    stored.children().getFirst(),
                    DeclaredTypes.part(field, map.fields().getFirst()),
                    depth + 1);
            String mapped = convert(
                    member(item, 1),
                    stored.children().getLast(),
                    DeclaredTypes.part(field, map.fields().getLast()),
                    depth + 1);
            return key.equals(member(item, 0)) && mapped.equals(member(item, 1))
                    ? value
                    : "map_from_entries(list_transform(map_entries(%s), lambda %s: {key: %s, value: %s}))"
                            .formatted(value, item, key, mapped);
        }
        String exact = primitive(value, stored, type);
        return DeclaredTypes.isJson(field) ? "%s(%s)".formatted(JsonLabel.NAME, exact) : exact;
    }

    private String struct(String value, StoredColumn stored, Types.StructType struct, int depth) {
        List<Integer> ids = stored.children().stream().map(StoredColumn::id).toList();
        List<String> members = new ArrayList<>();
        boolean isSame = ids.size() == struct.fields().size() && !isFilteredWrongly(struct);
        for (Types.NestedField field : struct.fields()) {
            int position = ids.indexOf(field.fieldId());
            String member = position < 0
                    ? missing(field)
                    : convert(member(value, position), stored.children().get(position), field, depth);
            isSame &= position == members.size()
                    && member.equals(member(value, position))
                    && stored.children().get(position).name().equals(field.name());
            members.add(Sql.name(field.name()) + " := " + member);
        }
        return isSame
                ? value
                : "CASE WHEN %s IS NOT NULL THEN struct_pack(%s) END".formatted(value, String.join(", ", members));
    }

    /**
     * In a struct that holds a list or map, DuckDB's Parquet reader applies a filter on an inner struct's field to another
     * field. No filter reaches the reader through a copy.
     */
    private static boolean isFilteredWrongly(Types.StructType struct) {
        return struct.fields().stream().anyMatch(field -> field.type().isStructType())
                && TypeUtil.find(struct, type -> type.isListType() || type.isMapType()) != null;
    }

    /** Only casts that keep the value, or else fail. */
    private static String primitive(String value, StoredColumn stored, Type type) {
        String from = stored.type();
        if (from.equals(SqlTypes.name(type))) {
            return value;
        }
        if (type.typeId() == Type.TypeID.STRING && from.equals("BLOB")) {
            return "decode(%s)".formatted(value);
        }
        String exact = switch (type.typeId()) {
            case INTEGER, LONG -> INTEGERS;
            case DOUBLE -> "FLOAT";
            case DECIMAL -> "DECIMAL\\(\\d+,%d\\)".formatted(((Types.DecimalType) type).scale());
            case TIME -> "TIME WITH TIME ZONE";
            case TIMESTAMP -> "TIMESTAMP( WITH TIME ZONE|_MS|_S)?";
            case STRING -> "JSON";
            case UUID -> "BLOB";
            default -> "";
        };
        if (!from.matches(exact + "|\"?NULL\"?")) {
            throw Failure.UNSUPPORTED.because("a file stores column %s as %s, which does not read exactly as %s"
                    .formatted(stored.name(), from, type));
        }
        if (from.startsWith("TIMESTAMP") && from.endsWith("ZONE") != Operand.isZoned(type)) {
            // A cast would go by the session's time zone.
            return "timezone('UTC', %s)".formatted(value);
        }
        return Sql.cast(value, type);
    }

    private static String member(String struct, int position) {
        return "struct_extract_at(%s, %d)".formatted(struct, position + 1);
    }

    private String column(int position) {
        return BloomFilters.unprobed(
                FooterBounds.hiddenIfSigned(columnName(position), root, position),
                root.children().get(position).type());
    }

    private static String columnName(int position) {
        return "stored" + position;
    }
}
