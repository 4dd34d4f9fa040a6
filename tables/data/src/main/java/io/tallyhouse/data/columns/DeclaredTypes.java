package io.tallyhouse.data.columns;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import java.util.Optional;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * SQL's types that take values otherwise than the ones that store them. A column's comment keeps them, as in
 * {@code Declared as MAP(VARCHAR, JSON[])}, since the parts of a list or map have no comments of their own.
 */
public final class DeclaredTypes {
    public static final String JSON = "JSON";

    private static final String PREFIX = "Declared as ";
    private static final String LIST = "[]";
    private static final String MAP = "MAP(";
    private static final CharMatcher LINE_BREAK = CharMatcher.anyOf("\r\n");

    private DeclaredTypes() {}

    public static String comment(String type) {
        return PREFIX + type;
    }

    /** What people have written about a field. It follows any declaration, on a line of its own. */
    public static @Nullable String remark(NestedField field) {
        String comment = Strings.nullToEmpty(field.doc());
        int end = comment.indexOf('\n');
        return Strings.emptyToNull(text(field).isEmpty() ? comment : end < 0 ? "" : comment.substring(end + 1));
    }

    /** The comment that keeps a field's declaration, and has this remark. */
    public static @Nullable String withRemark(NestedField field, @Nullable String remark) {
        return text(field).isEmpty() ? remark : comment(text(field)) + (remark == null ? "" : "\n" + remark);
    }

    /** Whether a comment keeps this plain type beside the stored one. */
    public static boolean keeps(String declared, Type stored) {
        return switch (declared) {
            case JSON -> stored instanceof Types.StringType;
            case "TIMESTAMP_S", "TIMESTAMP_MS" -> stored.equals(Types.TimestampType.withoutZone());
            default -> false;
        };
    }

    /** Empty unless the field's own type can stand for the declared one. It is never other text from the comment. */
    public static Optional<String> of(NestedField field) {
        return Optional.of(text(field)).filter(declared -> keeps(declared, field.type()));
    }

    public static boolean isJson(NestedField field) {
        return of(field).equals(Optional.of(JSON));
    }

    /** One of a nested field's own fields, with what the outer comment declares for it. */
    public static NestedField part(NestedField whole, NestedField part) {
        String declared = text(whole);
        if (whole.type().isListType() && declared.endsWith(LIST)) {
            return declaring(part, declared.substring(0, declared.length() - LIST.length()));
        }
        if (whole.type() instanceof Types.MapType map && declared.startsWith(MAP) && declared.endsWith(")")) {
            String both = declared.substring(MAP.length(), declared.length() - 1);
            int comma = outermostComma(both);
            if (comma >= 0) {
                return declaring(
                        part, part.fieldId() == map.keyId() ? both.substring(0, comma) : both.substring(comma + 1));
            }
        }
        return part;
    }

    /** A schema's field, with what the comments of the lists and maps around it declare for it. */
    public static NestedField find(Schema schema, int id) {
        NestedField field = schema.findField(id);
        return listOrMapAround(schema, id)
                .map(whole -> part(find(schema, whole), field))
                .orElse(field);
    }

    /** The column or struct's field whose comment speaks for a field. */
    public static NestedField holder(Schema schema, int id) {
        return listOrMapAround(schema, id).map(whole -> holder(schema, whole)).orElseGet(() -> schema.findField(id));
    }

    private static Optional<Integer> listOrMapAround(Schema schema, int id) {
        return Optional.ofNullable(TypeUtil.indexParents(schema.asStruct()).get(id))
                .filter(parent -> !schema.findType(parent).isStructType());
    }

    private static NestedField declaring(NestedField part, String type) {
        return NestedField.from(part).withDoc(comment(type.strip())).build();
    }

    private static int outermostComma(String types) {
        int depth = 0;
        for (int at = 0; at < types.length(); at++) {
            char sign = types.charAt(at);
            if (sign == ',' && depth == 0) {
                return at;
            }
            depth += sign == '(' ? 1 : sign == ')' ? -1 : 0;
        }
        return -1;
    }

    private static String text(NestedField field) {
        String whole = Strings.nullToEmpty(field.doc());
        int end = LINE_BREAK.indexIn(whole);
        String comment = end < 0 ? whole : whole.substring(0, end);
        if (comment.equals(JSON)) {
            return JSON;
        }
        return comment.startsWith(PREFIX) ? comment.substring(PREFIX.length()) : "";
    }
}
