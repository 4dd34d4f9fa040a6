package io.tallyhouse.gateway.writes;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.gateway.routes.TypedValues;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Bounds;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.TableLayout;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * A posted file's bounds, in Iceberg's binary form. They come in two spellings: the REST specification has typed
 * values, while Iceberg's Java library writes the binary form in hex. The string bound "4142" is valid in both and
 * means different things, as does "1799164800000000" from a writer that quotes its numbers. So the file's other
 * bounds decide. If none can, the bound is left out: a missing bound only
 * prunes less, and a misread one loses rows.
 */
final class PostedBounds {
    private enum Spelling {
        TYPED,
        HEX,
        EITHER
    }

    /** A number that a writer may have quoted, and that is as long as the hex of four or eight bytes. */
    private static final Pattern QUOTED_NUMBER = Pattern.compile("(?=.{8}$|.{16}$)[1-9][0-9]*([eE][0-9]+)?");

    private final TableLayout layout;
    private final Map<Integer, ByteBuffer> lower;
    private final Map<Integer, ByteBuffer> upper;
    private Spelling spelling;

    /** @param isHex the commit says so */
    PostedBounds(Map<Integer, JsonNode> lower, Map<Integer, JsonNode> upper, TableLayout layout, boolean isHex) {
        this.layout = layout;
        this.spelling = isHex ? Spelling.HEX : Spelling.EITHER;
        lower.forEach(this::observe);
        upper.forEach(this::observe);
        this.lower = decode(lower);
        this.upper = decode(upper);
    }

    /** Crossed bounds would hide the file from every filter on that column. */
    static void checkOrder(FileEntry entry, TableLayout layout) {
        for (ColumnMetrics column : entry.getColumnsList()) {
            // Writers disagree about the order of UUIDs.
            if (column.hasLower()
                    && column.hasUpper()
                    && Bounds.compare(column.getOrder(), column.getLower(), column.getUpper()) > 0
                    && !Types.UUIDType.get().equals(layout.measuredColumns().get(column.getFieldId()))) {
                throw Failure.INVALID.because(
                        "the lower bound of column " + column.getFieldId() + " is above its upper bound");
            }
        }
    }

    Map<Integer, ByteBuffer> lower() {
        return lower;
    }

    Map<Integer, ByteBuffer> upper() {
        return upper;
    }

    private void observe(int fieldId, JsonNode value) {
        Type type = typeOf(fieldId);
        Spelling seen = type == null ? Spelling.EITHER : spellingOf(type, value);
        if (seen != Spelling.EITHER) {
            if (spelling != Spelling.EITHER && spelling != seen) {
                throw Failure.INVALID.because("the bounds mix typed values with hex, at column " + fieldId);
            }
            spelling = seen;
        }
    }

    private Spelling spellingOf(Type type, JsonNode value) {
        if (!value.isTextual() || !isHex(value.textValue())) {
            return Spelling.TYPED;
        }
        return switch (type.typeId()) {
            case STRING, DECIMAL, BINARY, FIXED -> Spelling.EITHER;
            default ->
                spelling != Spelling.HEX
                                && QUOTED_NUMBER.matcher(value.textValue()).matches()
                        ? Spelling.EITHER
                        : Spelling.HEX;
        };
    }

    private Map<Integer, ByteBuffer> decode(Map<Integer, JsonNode> values) {
        Map<Integer, ByteBuffer> decoded = HashMap.newHashMap(values.size());
        values.forEach((fieldId, value) -> {
            Type type = typeOf(fieldId);
            if (type == null) {
                return;
            }
            boolean raw = type.typeId() == Type.TypeID.BINARY || type.typeId() == Type.TypeID.FIXED;
            if (value.isTextual() && (raw || spelling == Spelling.HEX)) {
                decoded.put(fieldId, ByteBuffer.wrap(HexFormat.of().parseHex(value.textValue())));
            } else if (spelling == Spelling.TYPED) {
                decoded.put(fieldId, Conversions.toByteBuffer(type, TypedValues.read(type, value)));
            }
        });
        return decoded;
    }

    /** Null for a column whose statistics are not kept. */
    private @Nullable Type typeOf(int fieldId) {
        if (fieldId == MetadataColumns.DELETE_FILE_PATH.fieldId()) {
            return MetadataColumns.DELETE_FILE_PATH.type();
        }
        return fieldId == MetadataColumns.DELETE_FILE_POS.fieldId()
                ? MetadataColumns.DELETE_FILE_POS.type()
                : layout.measuredColumns().get(fieldId);
    }

    private static boolean isHex(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (!HexFormat.isHexDigit(text.charAt(i))) {
                return false;
            }
        }
        return text.length() % 2 == 0;
    }
}
