package io.tallyhouse.data.decoder;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.data.parquet.MapEntries;
import io.tallyhouse.data.parquet.Struct;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.StructLike;
import org.jspecify.annotations.Nullable;

/** Rows on their way from a reader process to its worker: each value is its kind, then its exact bits. */
final class RowCodec {
    private enum Kind {
        NULL,
        BOOLEAN,
        INT,
        LONG,
        FLOAT,
        DOUBLE,
        BYTES,
        DECIMAL,
        UUID,
        STRUCT,
        LIST,
        MAP
    }

    private static final Kind[] KINDS = Kind.values();

    private RowCodec() {}

    static void write(CodedOutputStream out, @Nullable Object value) throws IOException {
        switch (value) {
            case null -> begin(out, Kind.NULL);
            case Long number -> begin(out, Kind.LONG).writeFixed64NoTag(number);
            case ByteBuffer bytes -> begin(out, Kind.BYTES).writeBytesNoTag(UnsafeByteOperations.unsafeWrap(bytes));
            case Double number -> begin(out, Kind.DOUBLE).writeDoubleNoTag(number);
            case Integer number -> begin(out, Kind.INT).writeFixed32NoTag(number);
            case Float number -> begin(out, Kind.FLOAT).writeFloatNoTag(number);
            case Boolean truth -> begin(out, Kind.BOOLEAN).writeBoolNoTag(truth);
            case BigDecimal decimal -> {
                begin(out, Kind.DECIMAL)
                        .writeByteArrayNoTag(decimal.unscaledValue().toByteArray());
                out.writeInt32NoTag(decimal.scale());
            }
            case UUID id -> {
                begin(out, Kind.UUID).writeFixed64NoTag(id.getMostSignificantBits());
                out.writeFixed64NoTag(id.getLeastSignificantBits());
            }
            case StructLike struct -> {
                begin(out, Kind.STRUCT).writeInt32NoTag(struct.size());
                for (int position = 0; position < struct.size(); position++) {
                    write(out, struct.get(position, Object.class));
                }
            }
            case Collection<?> list -> {
                begin(out, Kind.LIST).writeInt32NoTag(list.size());
                for (Object element : list) {
                    write(out, element);
                }
            }
            case Map<?, ?> map -> {
                begin(out, Kind.MAP).writeInt32NoTag(map.size());
                for (Map.Entry<?, ?> entry : map.entrySet()) {
                    write(out, entry.getKey());
                    write(out, entry.getValue());
                }
            }
            default -> throw new IllegalArgumentException("it has a value of " + value.getClass());
        }
    }

    static @Nullable Object read(CodedInputStream in) throws IOException {
        return switch (KINDS[in.readRawByte()]) {
            case NULL -> null;
            case BOOLEAN -> in.readBool();
            case INT -> in.readFixed32();
            case LONG -> in.readFixed64();
            case FLOAT -> in.readFloat();
            case DOUBLE -> in.readDouble();
            case BYTES -> ByteBuffer.wrap(in.readByteArray());
            case DECIMAL -> new BigDecimal(new BigInteger(in.readByteArray()), in.readInt32());
            case UUID -> new UUID(in.readFixed64(), in.readFixed64());
            case STRUCT -> new Struct(readList(in));
            case LIST -> readList(in);
            case MAP -> {
                MapEntries map = new MapEntries();
                for (int left = in.readInt32(); left > 0; left--) {
                    map.add(read(in), read(in));
                }
                yield map;
            }
        };
    }

    @SuppressWarnings("EnumOrdinal") // Both ends run the same code, and nothing is stored.
    private static CodedOutputStream begin(CodedOutputStream out, Kind kind) throws IOException {
        out.writeRawByte(kind.ordinal());
        return out;
    }

    private static List<@Nullable Object> readList(CodedInputStream in) throws IOException {
        int size = in.readInt32();
        List<@Nullable Object> values = new ArrayList<>(size);
        while (values.size() < size) {
            values.add(read(in));
        }
        return values;
    }
}
