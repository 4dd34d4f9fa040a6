package io.tallyhouse.model.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.UUIDUtil;
import org.jspecify.annotations.Nullable;

/**
 * Partition values as bytes that sort as the values do, and that stay the same when a column is widened. No encoding
 * of a spec is a prefix of another. An unpartitioned file's is empty.
 */
public final class Partitions {
    public static final int MAX_BYTES = 2048;

    private static final byte NULL = 0;
    private static final byte WORD = 1;
    private static final byte TWO_WORDS = 2;
    private static final byte BYTES = 3;

    /** In a byte string, zero is followed by one of these. */
    private static final byte END = 0;

    private static final byte ESCAPED_ZERO = 1;

    private static final Pattern TRUNCATION = Pattern.compile("truncate\\[([0-9]+)]");

    /** Iceberg's own record looks its type up in a shared cache, which costs more than decoding does. */
    private record Values(List<Object> values) implements StructLike {
        @Override
        public int size() {
            return values.size();
        }

        @Override
        public <T> T get(int position, Class<T> type) {
            return type.cast(values.get(position));
        }

        @Override
        public <T> void set(int position, T value) {
            values.set(position, value);
        }
    }

    private Partitions() {}

    public static ByteString encode(PartitionSpec spec, StructLike partition) {
        if (spec.isUnpartitioned()) {
            return ByteString.EMPTY;
        }
        ByteArrayDataOutput out = ByteStreams.newDataOutput();
        for (int position = 0; position < spec.fields().size(); position++) {
            write(out, exact(spec.fields().get(position), partition.get(position, Object.class)));
        }
        return ByteString.copyFrom(out.toByteArray());
    }

    /** Lets a writer refuse long values before it holds many of them. Returns their length when encoded. */
    public static int requireShort(PartitionSpec spec, StructLike partition) {
        int bytes = encode(spec, partition).size();
        if (bytes > MAX_BYTES) {
            throw Failure.INVALID.because(
                    "a row has partition values of over 2 KB; partition the table by a bucket or a truncation of the long column");
        }
        return bytes;
    }

    public static void requireStorable(PartitionSpec spec, StructLike partition) {
        List<Types.NestedField> fields =
                spec.isPartitioned() ? spec.partitionType().fields() : List.of();
        for (int position = 0; position < fields.size(); position++) {
            Types.NestedField field = fields.get(position);
            requireStorable(field.name(), field.type(), partition.get(position, Object.class));
        }
    }

    /** Refuses a value that neither a manifest nor JSON can hold. */
    public static void requireStorable(String field, Type type, @Nullable Object value) {
        if (type instanceof Types.DecimalType decimal
                && value instanceof BigDecimal number
                && number.precision() > decimal.precision()) {
            throw Failure.INVALID.because(
                    "the value %s of partition field %s does not fit %s; widen the column that it is made from"
                            .formatted(number.toPlainString(), field, type));
        }
        if (type.typeId() == Type.TypeID.TIME && value instanceof Long micros && !Bounds.isTimeOfDay(micros)) {
            throw Failure.INVALID.because("the value of partition field %s is not before 24:00:00".formatted(field));
        }
    }

    /** What the encodings of all partitions with this first value start with. */
    public static byte[] encodeLeading(@Nullable Object value) {
        ByteArrayDataOutput out = ByteStreams.newDataOutput();
        write(out, value);
        return out.toByteArray();
    }

    /** Costs an Avro schema, which Iceberg builds for each new {@code PartitionData}: not for use on each file. */
    public static PartitionData decode(PartitionSpec spec, ByteString encoded) {
        return new PartitionData(spec.partitionType()).copyFor(values(spec, encoded));
    }

    /** In Iceberg's internal types. A field whose source column has been dropped is null. */
    public static StructLike values(PartitionSpec spec, ByteString encoded) {
        List<Types.NestedField> fields = spec.partitionType().fields();
        StructLike partition = new Values(Arrays.asList(new Object[fields.size()]));
        ByteBuffer in = encoded.asReadOnlyByteBuffer();
        for (int position = 0; in.hasRemaining(); position++) {
            partition.set(position, read(in, fields.get(position).type()));
        }
        return partition;
    }

    /** One value, in a type that the caller knows even if its source column has been dropped. */
    public static @Nullable Object value(ByteString encoded, int position, Type type) {
        ByteBuffer in = encoded.asReadOnlyByteBuffer();
        for (int skipped = 0; skipped < position; skipped++) {
            var _ = read(in, Types.UnknownType.get());
        }
        return read(in, type);
    }

    /** Has a bit set at the position of each null value. A spec has at most 64 fields. */
    public static long nullFields(ByteString encoded) {
        long nulls = 0;
        ByteBuffer in = encoded.asReadOnlyByteBuffer();
        for (int position = 0; in.hasRemaining(); position++) {
            if (in.get(in.position()) == NULL) {
                nulls |= 1L << position;
            }
            var _ = read(in, Types.UnknownType.get());
        }
        return nulls;
    }

    /** Without the types, the one long that has a NaN's bits counts too. */
    public static boolean hasNan(ByteString encoded) {
        ByteBuffer in = encoded.asReadOnlyByteBuffer();
        while (in.hasRemaining()) {
            Type type = in.get(in.position()) == WORD ? Types.LongType.get() : Types.UnknownType.get();
            if (read(in, type) instanceof Long word && word == Double.doubleToLongBits(Double.NaN)) {
                return true;
            }
        }
        return false;
    }

    /**
     * A truncated int that is below its type's range is shown as the least int. What is stored is the true value, which
     * the same rows have once the column is a long.
     */
    private static @Nullable Object exact(PartitionField field, @Nullable Object value) {
        if ((value instanceof Integer || value instanceof Long) && ((Number) value).longValue() == Integer.MIN_VALUE) {
            Matcher truncation = TRUNCATION.matcher(field.transform().toString());
            if (truncation.matches()) {
                return (long) Integer.MIN_VALUE
                        - Math.floorMod(Integer.MIN_VALUE, Integer.parseInt(truncation.group(1)));
            }
        }
        return value;
    }

    private static void write(ByteArrayDataOutput out, @Nullable Object value) {
        switch (value) {
            case null -> out.write(NULL);
            case Boolean flag -> writeWord(out, flag ? 1 : 0);
            case Integer number -> writeWord(out, number);
            case Long number -> writeWord(out, number);
            case Float number -> writeWord(out, flipNegative(Double.doubleToLongBits(number)));
            case Double number -> writeWord(out, flipNegative(Double.doubleToLongBits(number)));
            case BigDecimal number -> {
                out.write(TWO_WORDS);
                out.writeLong(number.unscaledValue().shiftRight(Long.SIZE).longValueExact() ^ Long.MIN_VALUE);
                out.writeLong(number.unscaledValue().longValue());
            }
            case CharSequence text -> writeBytes(out, text.toString().getBytes(UTF_8));
            case UUID uuid -> writeBytes(out, UUIDUtil.convert(uuid));
            case ByteBuffer bytes -> writeBytes(out, ByteBuffers.toByteArray(bytes));
            case byte[] bytes -> writeBytes(out, bytes);
            default -> throw new IllegalArgumentException("not a partition value: " + value.getClass());
        }
    }

    private static void writeWord(ByteArrayDataOutput out, long word) {
        out.write(WORD);
        out.writeLong(word ^ Long.MIN_VALUE);
    }

    private static void writeBytes(ByteArrayDataOutput out, byte[] bytes) {
        out.write(BYTES);
        for (byte next : bytes) {
            out.write(next);
            if (next == 0) {
                out.write(ESCAPED_ZERO);
            }
        }
        out.write(0);
        out.write(END);
    }

    private static @Nullable Object read(ByteBuffer in, Type type) {
        byte tag = in.get();
        return switch (tag) {
            case NULL -> null;
            case WORD -> fromWord(in.getLong() ^ Long.MIN_VALUE, type);
            case TWO_WORDS -> readDecimal(in, type);
            case BYTES -> readBytes(in, type);
            default -> throw new IllegalStateException("unknown partition value tag " + tag);
        };
    }

    private static @Nullable Object fromWord(long word, Type type) {
        return switch (type.typeId()) {
            case UNKNOWN -> null;
            case BOOLEAN -> word != 0;
            case INTEGER, DATE -> Math.toIntExact(Math.max(word, Integer.MIN_VALUE));
            case FLOAT -> (float) Double.longBitsToDouble(flipNegative(word));
            case DOUBLE -> Double.longBitsToDouble(flipNegative(word));
            default -> word;
        };
    }

    private static @Nullable BigDecimal readDecimal(ByteBuffer in, Type type) {
        byte[] unscaled = new byte[2 * Long.BYTES];
        in.get(unscaled);
        unscaled[0] ^= Byte.MIN_VALUE;
        return type instanceof Types.DecimalType decimal
                ? new BigDecimal(new BigInteger(unscaled), decimal.scale())
                : null;
    }

    private static @Nullable Object readBytes(ByteBuffer in, Type type) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (byte next = in.get(); next != 0 || in.get() != END; next = in.get()) {
            bytes.write(next);
        }
        return switch (type.typeId()) {
            case UNKNOWN -> null;
            case STRING -> bytes.toString(UTF_8);
            default -> Conversions.fromByteBuffer(type, ByteBuffer.wrap(bytes.toByteArray()));
        };
    }

    /** Makes a double's bits compare, as a signed long, like the double. It is its own inverse. */
    private static long flipNegative(long bits) {
        return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
    }
}
