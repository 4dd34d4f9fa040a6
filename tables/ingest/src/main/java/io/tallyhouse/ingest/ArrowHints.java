package io.tallyhouse.ingest;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhouse.data.parquet.PostedFooter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;

/** The Arrow types that a writer notes in a footer. PyIceberg reads by them, and fails on those that it does not know. */
final class ArrowHints {
    static final String KEY = "ARROW:schema";

    private static final int MESSAGE_MARK = -1;
    private static final int DECIMAL_BITS = 128;
    private static final int MOST_NOTES = 8;
    private static final Set<String> UTC = Set.of("UTC", "+00:00", "Etc/UTC", "Z");
    private static final Set<Byte> PLAIN_TYPES = Set.of(
            Type.Bool,
            Type.Int,
            Type.FloatingPoint,
            Type.Date,
            Type.Time,
            Type.Utf8,
            Type.LargeUtf8,
            Type.Binary,
            Type.LargeBinary,
            Type.FixedSizeBinary,
            Type.Struct_,
            Type.List,
            Type.LargeList,
            Type.Map);

    /** Fields may refer to each other in a circle, and true ones are no more than the file's own. */
    private int fieldsLeft;

    private ArrowHints(int fields) {
        fieldsLeft = fields;
    }

    static boolean arePlain(PostedFooter footer) {
        ArrowHints hints = new ArrowHints(footer.nodeCount());
        try {
            return footer.notes(KEY).stream().allMatch(note -> columns(note).allMatch(hints::isPlain));
        } catch (RuntimeException | StackOverflowError undecodable) {
            return false;
        }
    }

    /** Those that Parquet stores as bare numbers or bytes, so that only the note says what they count. */
    static List<String> columnsWithUnits(String encoded) {
        ArrowHints hints = new ArrowHints(encoded.length());
        try {
            return columns(encoded).filter(hints::hasUnit).map(hints::name).toList();

        } catch (RuntimeException | StackOverflowError undecodable) {
            return List.of();
        }
    }

    private static Stream<Field> columns(String encoded) {
        ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(encoded)).order(ByteOrder.LITTLE_ENDIAN);
        checkArgument(bytes.getInt() == MESSAGE_MARK && bytes.getInt() <= bytes.remaining());
        Message message = Message.getRootAsMessage(bytes);
        checkArgument(message.headerType() == MessageHeader.Schema);
        Schema schema = (Schema) message.header(new Schema());
        return IntStream.range(0, schema.fieldsLength()).mapToObj(schema::fields);
    }

    /** Its length counts too, since many fields may share one long name. */
    private String name(Field field) {
        ByteBuffer name = field.nameAsByteBuffer();
        fieldsLeft -= name.remaining();
        return UTF_8.decode(name).toString();
    }

    private boolean hasUnit(Field field) {
        checkArgument(--fieldsLeft >= 0);
        return field.typeType() == Type.Duration
                || field.typeType() == Type.Interval
                || (field.typeType() == Type.Int && ((Int) field.type(new Int())).bitWidth() > Long.SIZE)
                || IntStream.range(0, Math.min(field.customMetadataLength(), MOST_NOTES))
                        .anyMatch(index -> is(field.customMetadata(index).valueAsByteBuffer(), "pandas.period"))
                || IntStream.range(0, field.childrenLength()).anyMatch(index -> hasUnit(field.children(index)));
    }

    private boolean isPlain(Field field) {
        boolean isPlain = --fieldsLeft >= 0
                && field.dictionary() == null
                && hasPlainType(field)
                && field.customMetadataLength() <= MOST_NOTES;
        for (int index = 0; isPlain && index < field.customMetadataLength(); index++) {
            isPlain = !is(field.customMetadata(index).keyAsByteBuffer(), "ARROW:extension:name")
                    || is(field.customMetadata(index).valueAsByteBuffer(), "arrow.uuid");
        }
        for (int index = 0; isPlain && index < field.childrenLength(); index++) {
            isPlain = isPlain(field.children(index));
        }
        return isPlain;
    }

    private static boolean hasPlainType(Field field) {
        return switch (field.typeType()) {
            case Type.Decimal -> ((Decimal) field.type(new Decimal())).bitWidth() == DECIMAL_BITS;
            case Type.Timestamp -> {
                ByteBuffer zone = ((Timestamp) field.type(new Timestamp())).timezoneAsByteBuffer();
                yield zone == null || UTC.stream().anyMatch(name -> is(zone, name));
            }
            default -> PLAIN_TYPES.contains(field.typeType());
        };
    }

    /** Without decoding, since many fields may share one long text. */
    private static boolean is(ByteBuffer text, String expected) {
        return UTF_8.encode(expected).equals(text);
    }
}
