package io.tallyhouse.bench.data;

import io.tallyhouse.model.store.UploadReceipts;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types.LongType;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * A small file of events that follows from a few numbers, so that nothing need be kept between its upload and its
 * commit. Each row has an id of its own, by which it can be found again after compaction.
 */
public record EventFile(int serial, long timeMicros, int columns, int rows) {
    public static final String TIME_COLUMN = "event_time";
    public static final String ID_COLUMN = "event_id";

    /** As in Iceberg's own writers, and as many as the catalog keeps. */
    private static final int MAX_DESCRIBED_COLUMNS = 100;

    private static final int ID_FIELD = 2;
    private static final String PATH_PREFIX = "/data/bench-";
    private static final String PATH_SUFFIX = ".parquet";
    private static final HexFormat HEX = HexFormat.of().withUpperCase();

    public static Schema schema(int columns) {
        return new Schema(IntStream.range(0, columns)
                .mapToObj(column -> NestedField.required(
                        column + 1, columnName(column), ColumnKind.at(column).type()))
                .toList());
    }

    public static PartitionSpec spec(Schema schema) {
        return PartitionSpec.builderFor(schema).day(TIME_COLUMN).build();
    }

    /** Empty for a file that compaction wrote. */
    public static Optional<Integer> serialOf(String location) {
        int at = location.lastIndexOf(PATH_PREFIX);
        return at < 0
                ? Optional.empty()
                : Optional.of(Integer.parseInt(
                        location, at + PATH_PREFIX.length(), location.length() - PATH_SUFFIX.length(), 10));
    }

    /** Empty unless the bounds of its ids are just those of one file's. */
    public static Optional<Integer> serialByBounds(DataFile file) {
        return Optional.ofNullable(idIn(file.lowerBounds()))
                .filter(least -> least == least.intValue())
                .map(Long::intValue)
                .filter(serial ->
                        Long.valueOf(id(serial, file.recordCount() - 1)).equals(idIn(file.upperBounds())));
    }

    private static @Nullable Long idIn(@Nullable Map<Integer, ByteBuffer> bounds) {
        return bounds == null ? null : Conversions.fromByteBuffer(LongType.get(), bounds.get(ID_FIELD));
    }

    public static LongStream ids(int serial, long rows) {
        return LongStream.range(0, rows).map(row -> id(serial, row));
    }

    private static long id(int serial, long row) {
        return row << Integer.SIZE | serial;
    }

    public String location(String tableLocation) {
        return tableLocation + PATH_PREFIX + serial + PATH_SUFFIX;
    }

    public byte[] parquet() {
        return PlainParquet.write(this);
    }

    /** Iceberg's JSON for this file, with true statistics for its first hundred columns. */
    public void describe(StringBuilder json, String tableLocation, int sizeBytes, @Nullable String receipt) {
        json.append("{\"content\":\"data\",\"file-format\":\"parquet\",\"spec-id\":0,\"file-path\":\"")
                .append(location(tableLocation))
                .append("\",\"partition\":[\"")
                .append(LocalDate.ofEpochDay(TimeUnit.MICROSECONDS.toDays(timeMicros)))
                .append("\"],\"record-count\":")
                .append(rows)
                .append(",\"file-size-in-bytes\":")
                .append(sizeBytes);
        if (receipt != null) {
            json.append(",\"" + UploadReceipts.FIELD + "\":\"").append(receipt).append('"');
        }
        byColumn(json, "value-counts", _ -> json.append(rows));
        byColumn(json, "null-value-counts", _ -> json.append(0));
        byColumn(
                json,
                "lower-bounds",
                column -> HEX.formatHex(json.append('"'), lowerBound(column)).append('"'));
        byColumn(
                json,
                "upper-bounds",
                column -> HEX.formatHex(json.append('"'), upperBound(column)).append('"'));
        json.append('}');
    }

    public DataFile dataFile(String tableLocation, int sizeBytes, PartitionSpec spec) {
        StringBuilder json = new StringBuilder();
        describe(json, tableLocation, sizeBytes, null);
        return (DataFile) JsonUtil.parse(json.toString(), node -> ContentFileParser.fromJson(node, spec));
    }

    static String columnName(int column) {
        return switch (column) {
            case 0 -> TIME_COLUMN;
            case 1 -> ID_COLUMN;
            default -> "property_" + column;
        };
    }

    /** Values never fall from row to row, so the first and last are the bounds. */
    byte[] value(int column, int row) {
        long mixed = (serial + 1L) * 0x9E3779B97F4A7C15L * (2L * column + 1);
        long number = switch (column) {
            case 0 -> timeMicros;
            case 1 -> id(serial, row);
            default -> (mixed >>> 33) + row * (mixed >>> 12 & 0xFFFFF);
        };
        return ColumnKind.at(column).bytes(number);
    }

    byte[] lowerBound(int column) {
        return value(column, 0);
    }

    byte[] upperBound(int column) {
        return value(column, rows - 1);
    }

    private void byColumn(StringBuilder json, String name, IntConsumer appendValue) {
        int described = Math.min(columns, MAX_DESCRIBED_COLUMNS);
        json.append(",\"").append(name).append("\":{\"keys\":[1");
        for (int column = 1; column < described; column++) {
            json.append(',').append(column + 1);
        }
        json.append("],\"values\":[");
        for (int column = 0; column < described; column++) {
            appendValue.accept(column);
            json.append(column + 1 < described ? ',' : ']');
        }
        json.append('}');
    }
}
