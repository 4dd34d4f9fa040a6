package io.tallyhouse.data.columns;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** Iceberg's writers escape a column's name in files, and not all in the same way. */
public final class EscapedNames {
    /** Java escapes each half of a character beyond the basic plane, and PyIceberg the whole. */
    private static final Pattern HALVES = Pattern.compile("_x(D[89AB][0-9A-F]{2})_x(D[C-F][0-9A-F]{2})");

    /** An escaped NUL, which we add to a name that would otherwise be another's. */
    private static final String PADDING = "_x0";

    private EscapedNames() {}

    /** The schema to give Iceberg's writer, which fails on names that it escapes alike, such as {@code a-b} and {@code a_x2Db}. */
    public static Schema distinct(Schema schema) {
        Type renamed = distinct(schema.asStruct());
        return renamed.equals(schema.asStruct())
                ? schema
                : new Schema(schema.schemaId(), renamed.asStructType().fields(), schema.identifierFieldIds());
    }

    /** The same for a name and for what any writer makes of it. */
    static String of(String name) {
        if (name.isEmpty()) {
            return name;
        }
        String escaped = AvroSchemaUtil.makeCompatibleName(name);
        int end = escaped.length();
        while (end > PADDING.length() && escaped.startsWith(PADDING, end - PADDING.length())) {
            end -= PADDING.length();
        }
        return HALVES.matcher(escaped.substring(0, end))
                .replaceAll(halves -> "_x%X"
                        .formatted(Character.toCodePoint((char) Integer.parseInt(halves.group(1), 16), (char)
                                Integer.parseInt(halves.group(2), 16))));
    }

    /** Also the same in any case. */
    public static String folded(String name) {
        return of(name).toLowerCase(Locale.ROOT);
    }

    private static Type distinct(Type type) {
        return switch (type) {
            case Types.StructType struct -> Types.StructType.of(distinct(struct.fields()));
            case Types.ListType list ->
                list.isElementOptional()
                        ? Types.ListType.ofOptional(list.elementId(), distinct(list.elementType()))
                        : Types.ListType.ofRequired(list.elementId(), distinct(list.elementType()));
            case Types.MapType map ->
                map.isValueOptional()
                        ? Types.MapType.ofOptional(
                                map.keyId(), map.valueId(), distinct(map.keyType()), distinct(map.valueType()))
                        : Types.MapType.ofRequired(
                                map.keyId(), map.valueId(), distinct(map.keyType()), distinct(map.valueType()));
            default -> type;
        };
    }

    /** A name that needs no escaping is never changed. */
    private static List<NestedField> distinct(List<NestedField> fields) {
        Set<String> taken = fields.stream().map(NestedField::name).collect(Collectors.toCollection(HashSet::new));
        List<NestedField> renamed = new ArrayList<>();
        for (NestedField field : fields) {
            String name = field.name();
            String escaped = AvroSchemaUtil.makeCompatibleName(name);
            while (!escaped.equals(name) && !taken.add(escaped)) {
                name += PADDING;
                escaped += PADDING;
            }
            renamed.add(NestedField.from(field)
                    .withName(name)
                    .ofType(distinct(field.type()))
                    .build());
        }
        return renamed;
    }
}
