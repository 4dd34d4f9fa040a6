package io.tallyhouse.gateway.writes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.gateway.http.FlatJson;
import io.tallyhouse.gateway.http.FlatJson.Kind;
import io.tallyhouse.gateway.routes.FlatFields;
import io.tallyhouse.gateway.routes.TypedValues;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Bounds;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.TableLayout;
import java.util.HexFormat;
import java.util.stream.IntStream;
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

    /** By byte, and negative for any that is no digit. */
    private static final int[] HEX_DIGITS = IntStream.range(0, 256)
            .map(character -> Character.digit(character, 16))
            .toArray();

    /** The lower or the upper bounds. */
    private final class Side {
        private final PostedStatistic posted;
        /** Null for a column whose statistics are not kept. */
        private final @Nullable Type[] types;
        /** What each would be if it is hex, until {@link #decode} has run. */
        private final @Nullable ByteString[] bounds;

        Side(PostedStatistic posted) {
            this.posted = posted;
            this.types = new Type[posted.size()];
            this.bounds = new ByteString[posted.size()];
        }

        void observe(TableLayout layout) {
            for (int index = 0; index < types.length; index++) {
                Type type = typeOf(posted.fieldId(index), layout);
                if (type != null) {
                    types[index] = type;
                    bounds[index] = fromHex(posted.node(index));
                    note(bounds[index] == null ? Spelling.TYPED : spellingOfHex(type, posted.node(index)), index);
                }
            }
        }

        private void note(Spelling seen, int index) {
            if (seen != Spelling.EITHER) {
                if (spelling != Spelling.EITHER && spelling != seen) {
                    throw Failure.INVALID.because(
                            "the bounds mix typed values with hex, at column " + posted.fieldId(index));
                }
                spelling = seen;
            }
        }

        void decode() {
            for (int index = 0; index < types.length && spelling != Spelling.HEX; index++) {
                Type type = types[index];
                int node = posted.node(index);
                if (type != null && isRaw(type) && json.isText(node)) {
                    if (bounds[index] == null) {
                        // It says what is wrong.
                        bounds[index] = ByteString.copyFrom(HexFormat.of().parseHex(json.text(node)));
                    }
                } else if (type != null) {
                    bounds[index] = spelling == Spelling.TYPED ? fromTyped(type, node) : null;
                }
            }
        }

        @Nullable
        ByteString of(int fieldId) {
            int index = posted.indexOf(fieldId);
            return index == FlatJson.ABSENT ? null : bounds[index];
        }
    }

    private final FlatJson json;
    private final Side lower;
    private final Side upper;
    private Spelling spelling;

    /** @param isHex the commit says so */
    PostedBounds(FlatFields file, TableLayout layout, boolean isHex) {
        this.json = file.json();
        this.spelling = isHex ? Spelling.HEX : Spelling.EITHER;
        this.lower = new Side(PostedStatistic.of(file, "lower-bounds"));
        this.upper = new Side(PostedStatistic.of(file, "upper-bounds"));
        lower.observe(layout);
        upper.observe(layout);
        lower.decode();
        upper.decode();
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

    @Nullable
    ByteString lower(int fieldId) {
        return lower.of(fieldId);
    }

    @Nullable
    ByteString upper(int fieldId) {
        return upper.of(fieldId);
    }

    private Spelling spellingOfHex(Type type, int node) {
        return switch (type.typeId()) {
            case STRING, DECIMAL, BINARY, FIXED -> Spelling.EITHER;
            default -> spelling != Spelling.HEX && mayBeQuotedNumber(json.text(node)) ? Spelling.EITHER : Spelling.HEX;
        };
    }

    /** Digits with an optional exponent, and as long as the hex of four or eight bytes. */
    private static boolean mayBeQuotedNumber(String hex) {
        boolean may = (hex.length() == 2 * Integer.BYTES || hex.length() == 2 * Long.BYTES) && hex.charAt(0) != '0';
        boolean hasExponent = false;
        for (int index = 0; may && index < hex.length(); index++) {
            char next = hex.charAt(index);
            if (next > '9') {
                may = (next == 'e' || next == 'E') && !hasExponent && index > 0 && index < hex.length() - 1;
                hasExponent = true;
            }
        }
        return may;
    }

    /** Null unless it is a string of hex digits in pairs. */
    private @Nullable ByteString fromHex(int node) {
        if (json.is(node, Kind.OTHER_TEXT)) {
            byte[] text = json.text(node).getBytes(UTF_8);
            return fromHex(text, 0, text.length);
        }
        return json.is(node, Kind.PLAIN_TEXT) ? fromHex(json.bytes(), json.start(node), json.size(node)) : null;
    }

    private static @Nullable ByteString fromHex(byte[] text, int start, int length) {
        if (length % 2 != 0 || (length > 0 && HEX_DIGITS[Byte.toUnsignedInt(text[start])] < 0)) {
            return null;
        }
        byte[] bytes = new byte[length / 2];
        for (int index = 0; index < bytes.length; index++) {
            int high = HEX_DIGITS[Byte.toUnsignedInt(text[start + 2 * index])];
            int low = HEX_DIGITS[Byte.toUnsignedInt(text[start + 2 * index + 1])];
            if ((high | low) < 0) {
                return null;
            }
            bytes[index] = (byte) (high << 4 | low);
        }
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    private ByteString fromTyped(Type type, int node) {
        if (type.typeId() == Type.TypeID.STRING && json.is(node, Kind.PLAIN_TEXT)) {
            return ByteString.copyFrom(json.bytes(), json.start(node), json.size(node));
        }
        // A long is itself, and Iceberg's parser would take several times as long to say so.
        Object value = type.typeId() == Type.TypeID.LONG && json.is(node, Kind.INTEGER)
                ? json.integer(node)
                : TypedValues.read(type, json.tree(node));
        return switch (value) {
            case Long number -> littleEndian(number, Long.BYTES);
            case Integer number -> littleEndian(number, Integer.BYTES);
            case Double number -> littleEndian(Double.doubleToRawLongBits(number), Double.BYTES);
            default -> ByteString.copyFrom(Conversions.toByteBuffer(type, value));
        };
    }

    private static ByteString littleEndian(long number, int length) {
        byte[] bytes = new byte[length];
        for (int index = 0; index < length; index++) {
            bytes[index] = (byte) (number >> (Byte.SIZE * index));
        }
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    private static boolean isRaw(Type type) {
        return type.typeId() == Type.TypeID.BINARY || type.typeId() == Type.TypeID.FIXED;
    }

    private static @Nullable Type typeOf(int fieldId, TableLayout layout) {
        if (fieldId == MetadataColumns.DELETE_FILE_PATH.fieldId()) {
            return MetadataColumns.DELETE_FILE_PATH.type();
        }
        return fieldId == MetadataColumns.DELETE_FILE_POS.fieldId()
                ? MetadataColumns.DELETE_FILE_POS.type()
                : layout.measuredColumns().get(fieldId);
    }
}
