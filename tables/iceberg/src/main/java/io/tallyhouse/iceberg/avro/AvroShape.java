package io.tallyhouse.iceberg.avro;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;

/**
 * Checks that Avro records are what they claim, without building them. Avro's readers allocate whatever length a file
 * states, and loop as often as it says.
 */
final class AvroShape {
    /** Room for every statistic of 10,000 columns. */
    private static final int MAX_RECORD_VALUES = 300_000;

    /** Nulls and nested records take no bytes, but honest files have only a few of them for each byte. */
    private static final int MAX_VALUES_PER_BYTE = 8;

    private record Fixed(int bytesLeft, int length) {}

    private final Schema schema;
    private final List<Fixed> bareValues = new ArrayList<>();
    private boolean fixedHasLength;
    private long valuesLeft;

    AvroShape(Schema schema) {
        this.schema = schema;
    }

    /**
     * Checks a block, and returns it as Iceberg 1.12 can read it. That library writes and expects a length before a partition
     * value of the type {@code fixed}. Avro has none there, and other engines write none.
     */
    byte[] checked(byte[] block, long records) throws IOException {
        try {
            check(block, records, true);
            return block;
        } catch (IOException | RuntimeException notIcebergs) {
            check(block, records, false);
            return withLengths(block);
        }
    }

    private void check(byte[] block, long records, boolean withLengths) throws IOException {
        fixedHasLength = withLengths;
        bareValues.clear();
        BinaryDecoder in = DecoderFactory.get().binaryDecoder(block, null);
        long blockValuesLeft = (long) MAX_VALUES_PER_BYTE * block.length;
        for (long record = 0; record < records; record++) {
            long allowed = Math.min(MAX_RECORD_VALUES, blockValuesLeft);
            valuesLeft = allowed;
            skip(schema, in);
            blockValuesLeft -= allowed - valuesLeft;
        }
        if (!in.isEnd()) {
            throw new IOException("a block is longer than its records");
        }
    }

    private byte[] withLengths(byte[] block) throws IOException {
        ByteArrayOutputStream copy = new ByteArrayOutputStream(block.length);
        BinaryEncoder out = EncoderFactory.get().directBinaryEncoder(copy, null);
        int copied = 0;
        for (Fixed fixed : bareValues) {
            int start = block.length - fixed.bytesLeft();
            out.writeFixed(block, copied, start - copied);
            out.writeInt(fixed.length());
            copied = start;
        }
        out.writeFixed(block, copied, block.length - copied);
        return copy.toByteArray();
    }

    private void skip(Schema type, BinaryDecoder in) throws IOException {
        if (--valuesLeft < 0) {
            throw new IOException("a record has too many values");
        }
        switch (type.getType()) {
            case RECORD -> {
                for (Schema.Field field : type.getFields()) {
                    skip(field.schema(), in);
                }
            }
            case UNION -> skip(type.getTypes().get(in.readIndex()), in);
            case ARRAY -> skipItems(in, false, type.getElementType());
            case MAP -> skipItems(in, true, type.getValueType());
            case STRING, BYTES -> skipSized(in);
            case FIXED -> skipFixed(type, in);
            case INT, LONG, ENUM -> in.readLong();
            case FLOAT -> in.readFloat();
            case DOUBLE -> in.readDouble();
            case BOOLEAN -> in.readBoolean();
            case NULL -> in.readNull();
        }
    }

    private void skipFixed(Schema type, BinaryDecoder in) throws IOException {
        // Decimals and UUIDs are fixed too, and never have a length.
        boolean isPlain = type.getLogicalType() == null;
        if (isPlain && fixedHasLength && in.readInt() != type.getFixedSize()) {
            throw new IOException("a fixed value has another length");
        }
        if (isPlain && !fixedHasLength) {
            if (bareValues.size() == MAX_RECORD_VALUES) {
                throw new IOException("a block has too many fixed values");
            }
            bareValues.add(new Fixed(in.inputStream().available(), type.getFixedSize()));
        }
        in.skipFixed(type.getFixedSize());
    }

    private void skipItems(BinaryDecoder in, boolean keyed, Schema item) throws IOException {
        for (long count = in.readArrayStart(); count != 0; count = in.arrayNext()) {
            for (long index = 0; index < count; index++) {
                if (keyed) {
                    skipSized(in);
                }
                skip(item, in);
            }
        }
    }

    private static void skipSized(BinaryDecoder in) throws IOException {
        int length = in.readInt();
        if (length < 0) {
            throw new IOException("a value has a negative length");
        }
        in.skipFixed(length);
    }
}
