package io.tallyhouse.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** Finds the columns that hold all the values of files whose columns differ. Field ids mean nothing here. */
final class MergedTypes {
    private MergedTypes() {}

    /** Whether a column can take every value of a stored one unchanged. */
    static boolean fits(Type stored, Type wanted) {
        if (stored.isPrimitiveType()) {
            return stored instanceof Types.UnknownType
                    || (wanted.isPrimitiveType()
                            && !(stored instanceof Types.DateType && !stored.equals(wanted))
                            && TypeUtil.isPromotionAllowed(stored, wanted.asPrimitiveType()));
        }
        return stored.isNestedType()
                && stored.typeId() == wanted.typeId()
                && stored.asNestedType().fields().stream().allMatch(field -> {
                    Type inner = wanted.asNestedType().fieldType(field.name());
                    return inner != null && fits(field.type(), inner);
                });
    }

    /** @param column names the two in a refusal */
    static Type merge(Type one, Type other, String column) {
        if (fits(other, one)) {
            return one;
        }
        return switch (one) {
            case Types.StructType struct when other.isStructType() -> merge(struct, other.asStructType());
            case Types.ListType list
            when other.isListType() ->
                Types.ListType.ofOptional(
                        0, merge(list.elementType(), other.asListType().elementType(), column));
            case Types.MapType map
            when other.isMapType() ->
                Types.MapType.ofOptional(
                        0,
                        0,
                        merge(map.keyType(), other.asMapType().keyType(), column),
                        merge(map.valueType(), other.asMapType().valueType(), column));
            default -> {
                checkArgument(fits(one, other), "column '%s' holds %s, and %s in another file", column, other, one);
                yield other;
            }
        };
    }

    static Types.StructType merge(Types.StructType one, Types.StructType other) {
        Map<String, Type> types = new LinkedHashMap<>();
        Map<String, String> spellings = new HashMap<>();
        for (Types.NestedField field : Iterables.concat(one.fields(), other.fields())) {
            String name = field.name();
            String first = spellings.computeIfAbsent(name.toLowerCase(Locale.ROOT), _ -> name);
            checkArgument(first.equals(name), "the columns '%s' and '%s' differ only in case", first, name);
            types.merge(name, field.type(), (earlier, later) -> merge(earlier, later, name));
        }
        return struct(types);
    }

    static Types.StructType struct(Map<String, Type> types) {
        return Types.StructType.of(types.entrySet().stream()
                .map(column -> Types.NestedField.optional(0, column.getKey(), column.getValue()))
                .toList());
    }

    /** A column that has no type in any file, since it is always null, becomes text. */
    static Schema schema(Types.StructType columns) {
        return new Schema(numbered(columns, new AtomicInteger()).asStructType().fields());
    }

    private static Type numbered(Type type, AtomicInteger ids) {
        return switch (type) {
            case Types.UnknownType _ -> Types.StringType.get();
            case Types.StructType struct ->
                Types.StructType.of(struct.fields().stream()
                        .map(field -> Types.NestedField.optional(
                                ids.incrementAndGet(), field.name(), numbered(field.type(), ids)))
                        .toList());
            case Types.ListType list ->
                Types.ListType.ofOptional(ids.incrementAndGet(), numbered(list.elementType(), ids));
            case Types.MapType map ->
                Types.MapType.ofOptional(
                        ids.incrementAndGet(),
                        ids.incrementAndGet(),
                        numbered(map.keyType(), ids),
                        numbered(map.valueType(), ids));
            default -> type;
        };
    }
}
