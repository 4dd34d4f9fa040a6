package io.tallyhouse.data.thrift;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.parquet.format.BoundingBox;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.GeospatialStatistics;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.ListType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MapType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.MilliSeconds;
import org.apache.parquet.format.NanoSeconds;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;

/** Footers with every mix of nesting, annotations and statistics, sensible or not, and damage to do to them. */
public record RandomFooters(Random random) {
    public byte[] next() throws IOException {
        List<SchemaElement> schema = new ArrayList<>();
        addGroup(new SchemaElement("root"), random.nextInt(40) == 0 ? 120 : 1 + random.nextInt(6), 0, schema);
        List<RowGroup> groups = new ArrayList<>();
        for (int left = random.nextInt(4); left > 0; left--) {
            List<ColumnChunk> chunks = schema.stream()
                    .filter(SchemaElement::isSetType)
                    .map(this::chunk)
                    .toList();
            groups.add(new RowGroup(chunks, random.nextLong(), 5).setOrdinal((short) random.nextInt()));
        }
        FileMetaData footer = new FileMetaData(1, schema, 5, groups)
                .setCreated_by(any("parquet-mr 1.17", "parquet-mr-trino 470", "DuckDB 1.4", "parquet-cpp-arrow 21"));
        footer.addToKey_value_metadata(new KeyValue(any("iceberg.schema", "ARROW:schema")).setValue("é"));
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Util.writeFileMetaData(footer, bytes);
        return bytes.toByteArray();
    }

    /** Changes, adds or removes a few bytes. */
    public byte[] damage(byte[] sound) {
        byte[] bytes = sound.clone();
        for (int left = 1 + random.nextInt(2); left > 0; left--) {
            int at = random.nextInt(bytes.length);
            byte[] before = Arrays.copyOf(bytes, at);
            switch (random.nextInt(6)) {
                case 0 -> bytes[at] ^= (byte) (1 << random.nextInt(8));
                case 1 -> bytes[at] += (byte) any(2, -2, 16, -16).intValue();
                case 2 -> bytes[at] = (byte) random.nextInt();
                case 3 -> bytes = Bytes.concat(before, Arrays.copyOfRange(bytes, at + 1, bytes.length));
                // A longer spelling of a number.
                case 4 ->
                    bytes = Bytes.concat(
                            before,
                            new byte[] {(byte) (bytes[at] | 0x80), 0},
                            Arrays.copyOfRange(bytes, at + 1, bytes.length));
                default ->
                    bytes = Bytes.concat(
                            before, noise(1 + random.nextInt(3)), Arrays.copyOfRange(bytes, at, bytes.length));
            }
        }
        return bytes;
    }

    public static byte[] withTrailer(byte[] footer) {
        return Bytes.concat(footer, littleEndian(4).putInt(footer.length).array(), "PAR1".getBytes(UTF_8));
    }

    private void addGroup(SchemaElement group, int children, int depth, List<SchemaElement> schema) {
        schema.add(group.setNum_children(children));
        for (int left = children; left > 0; left--) {
            SchemaElement node = new SchemaElement(any("a", "array", "a_tuple", "größe", "column_" + schema.size()))
                    .setRepetition_type(random.nextInt(3) == 0 ? any(FieldRepetitionType.values()) : null);
            if (random.nextInt(10) > 0) {
                node.setField_id(random.nextInt(10) == 0 ? random.nextInt(5) : 500 - schema.size());
            }
            if (depth < 3 && random.nextInt(4) <= depth) {
                switch (random.nextInt(5)) {
                    case 0 ->
                        node.setLogicalType(any(LogicalType.LIST(new ListType()), LogicalType.MAP(new MapType())));
                    case 1 ->
                        node.setConverted_type(any(ConvertedType.LIST, ConvertedType.MAP, ConvertedType.MAP_KEY_VALUE));
                    default -> {}
                }
                addGroup(node, 1 + random.nextInt(2), depth + 1, schema);
            } else {
                schema.add(leaf(node));
            }
        }
    }

    private SchemaElement leaf(SchemaElement node) {
        TimeUnit unit = any(
                TimeUnit.MILLIS(new MilliSeconds()),
                TimeUnit.MICROS(new MicroSeconds()),
                TimeUnit.NANOS(new NanoSeconds()));
        if (random.nextBoolean()) {
            node.setLogicalType(any(
                    LogicalType.STRING(new StringType()),
                    LogicalType.DECIMAL(new DecimalType(2, 9)),
                    LogicalType.INTEGER(new IntType((byte) 8, false)),
                    LogicalType.TIME(new TimeType(true, unit)),
                    LogicalType.TIMESTAMP(new TimestampType(false, unit))));
        }
        return node.setType(any(Type.values()))
                .setConverted_type(random.nextInt(3) == 0 ? any(ConvertedType.values()) : null);
    }

    private ColumnChunk chunk(SchemaElement leaf) {
        Statistics statistics = new Statistics();
        if (random.nextInt(5) > 0) {
            statistics.setNull_count(random.nextInt(2));
        }
        for (Statistics._Fields bound : List.of(
                Statistics._Fields.MIN,
                Statistics._Fields.MAX,
                Statistics._Fields.MIN_VALUE,
                Statistics._Fields.MAX_VALUE)) {
            if (random.nextInt(3) > 0) {
                statistics.setFieldValue(bound, value());
            }
        }
        ColumnMetaData details = new ColumnMetaData(
                        leaf.type,
                        List.of(any(Encoding.values())),
                        List.of(leaf.name),
                        CompressionCodec.ZSTD,
                        5,
                        900,
                        700,
                        4)
                .setStatistics(random.nextInt(8) > 0 ? statistics : null);
        if (random.nextInt(10) == 0) {
            details.setGeospatial_statistics(new GeospatialStatistics().setBbox(new BoundingBox(0, 1, Double.NaN, 3)));
        }
        return new ColumnChunk(4).setMeta_data(details);
    }

    private byte[] value() {
        return switch (random.nextInt(6)) {
            case 0 -> noise(any(4, 8));
            case 1 -> littleEndian(8).putDouble(any(0.0, -0.0, Double.NaN, 1.5)).array();
            case 2 -> littleEndian(4).putFloat(any(0f, -0f, Float.NaN, -1.5f)).array();
            case 3 -> noise(random.nextInt(20));
            case 4 -> new byte[] {any((byte) 0, (byte) -1), (byte) random.nextInt()};
            default ->
                any("x", "é", "\uD7FF", "😀", "\uDBFF\uDFFF")
                        .repeat(random.nextInt(20))
                        .getBytes(UTF_8);
        };
    }

    private byte[] noise(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private static ByteBuffer littleEndian(int length) {
        return ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    }

    @SafeVarargs
    private <T> T any(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
