package io.tallyhouse.bench.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.List;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** The types that generated tables use. Each is of fixed width, so a file's size depends on little but its shape. */
enum ColumnKind {
    TIMESTAMP("timestamptz", Long.BYTES),
    LONG("long", Long.BYTES),
    DOUBLE("double", Double.BYTES),
    STRING("string", 12);

    private final String type;
    private final int widthBytes;

    ColumnKind(String type, int widthBytes) {
        this.type = type;
        this.widthBytes = widthBytes;
    }

    static ColumnKind at(int column) {
        return column == 0 ? TIMESTAMP : List.of(LONG, STRING, DOUBLE).get((column - 1) % 3);
    }

    Type.PrimitiveType type() {
        return Types.fromPrimitiveString(type);
    }

    /** Every value is made from a number, and keeps its order. These bytes serve Parquet and Iceberg alike. */
    byte[] bytes(long number) {
        if (this == STRING) {
            return HexFormat.of().toHexDigits(number, widthBytes).getBytes(US_ASCII);
        }
        long bits = this == DOUBLE ? Double.doubleToLongBits(number / 100.0) : number;
        return ByteBuffer.allocate(widthBytes)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(bits)
                .array();
    }

    /** In Parquet's plain encoding, where a string follows its length. */
    int plainBytes() {
        return widthBytes + (this == STRING ? Integer.BYTES : 0);
    }
}
