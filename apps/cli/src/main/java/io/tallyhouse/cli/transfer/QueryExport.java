package io.tallyhouse.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterators;
import io.tallyhouse.client.Query;
import io.tallyhouse.data.parquet.FileShape;
import io.tallyhouse.data.parquet.MapEntries;
import io.tallyhouse.data.parquet.Struct;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.results.TypeNames;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.FixedSizeBinaryVector;
import org.apache.arrow.vector.TimeMicroVector;
import org.apache.arrow.vector.TimeNanoVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.UInt4Vector;
import org.apache.arrow.vector.VariableWidthFieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.complex.BaseListVector;
import org.apache.arrow.vector.complex.MapVector;
import org.apache.arrow.vector.complex.StructVector;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Reads a finished query's result as the rows that {@link io.tallyhouse.data.parquet.RowWriter} takes. */
final class QueryExport {
    private static final int NANOS_PER_MICRO = 1000;

    private final Query query;
    private final int pages;
    private int lastId;

    QueryExport(Query query) {
        this.query = query;
        this.pages = query.await().pages();
        checkArgument(pages > 0, "the statement has no result");
    }

    Schema schema() {
        return read(
                0,
                reader -> new Schema(
                        struct(reader.getVectorSchemaRoot().getSchema().getFields())
                                .fields()));
    }

    /** It holds a page at a time. */
    Iterator<StructLike> rows() {
        return Iterators.concat(Iterators.transform(
                IntStream.range(0, pages).iterator(),
                page -> read(page, QueryExport::rowsOf).iterator()));
    }

    private interface Reading<T> {
        T from(ArrowStreamReader reader) throws IOException;
    }

    private <T> T read(int page, Reading<T> reading) {
        try (RootAllocator memory = new RootAllocator();
                ArrowStreamReader reader =
                        new ArrowStreamReader(new ByteArrayInputStream(query.arrowPage(page)), memory)) {
            return reading.from(reader);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        } catch (ValidationException sameDottedName) {
            throw Failure.INVALID.because(String.valueOf(sameDottedName.getMessage()), sameDottedName);
        }
    }

    private Types.StructType struct(List<Field> fields) {
        Set<String> names = new HashSet<>();
        List<Types.NestedField> columns = new ArrayList<>();
        for (Field field : fields) {
            String name = field.getName();
            checkArgument(!name.isEmpty(), "a struct in the result has a field without a name");
            checkArgument(names.add(name), "the result has two columns named '%s'; rename one with AS", name);
            columns.add(Types.NestedField.optional(nextId(), name, type(field)));
        }
        return Types.StructType.of(columns);
    }

    private Type type(Field field) {
        List<Field> children = field.getChildren();
        return switch (field.getType()) {
            case ArrowType.Struct _ -> struct(children);
            case ArrowType.List _, ArrowType.LargeList _, ArrowType.FixedSizeList _ ->
                Types.ListType.ofOptional(nextId(), type(children.getFirst()));
            case ArrowType.Map _ -> {
                List<Field> entry = children.getFirst().getChildren();
                yield Types.MapType.ofOptional(nextId(), nextId(), type(entry.getFirst()), type(entry.getLast()));
            }
            case ArrowType.Null _ -> Types.IntegerType.get();
            case ArrowType.Interval _ ->
                throw Failure.INVALID.because(
                        "column '%s' is an interval; cast it to text, or take its epoch".formatted(field.getName()));
            default -> Types.fromPrimitiveString(TypeNames.of(field));
        };
    }

    private int nextId() {
        return ++lastId;
    }

    private static List<StructLike> rowsOf(ArrowStreamReader reader) throws IOException {
        List<StructLike> rows = new ArrayList<>();
        VectorSchemaRoot batch = reader.getVectorSchemaRoot();
        while (reader.loadNextBatch()) {
            for (int row = 0; row < batch.getRowCount(); row++) {
                rows.add(row(batch.getFieldVectors(), row));
            }
        }
        return rows;
    }

    private static StructLike row(List<FieldVector> columns, int row) {
        List<@Nullable Object> values = new ArrayList<>(columns.size());
        columns.forEach(column -> values.add(value(column, row)));
        return new Struct(values);
    }

    private static @Nullable Object value(FieldVector column, int row) {
        if (column.isNull(row)) {
            return null;
        }
        return switch (column) {
            case BigIntVector whole -> whole.get(row);
            case UInt4Vector unsigned -> unsigned.getValueAsLong(row);
            case BaseIntVector small -> Math.toIntExact(small.getValueAsLong(row));
            case DecimalVector decimal ->
                inRange(
                        column,
                        decimal.getObject(row),
                        Types.DecimalType.of(decimal.getPrecision(), decimal.getScale()));
            case VariableWidthFieldVector bytes -> ByteBuffer.wrap(bytes.get(row));
            case FixedSizeBinaryVector bytes -> ByteBuffer.wrap(bytes.get(row));
            case TimeMicroVector time -> inRange(column, time.get(row), Types.TimeType.get());
            case TimeNanoVector time -> inRange(column, wholeMicros(column, time.get(row)), Types.TimeType.get());
            case TimeStampVector time -> micros(time, time.get(row));
            case MapVector map -> {
                List<FieldVector> entry = map.getDataVector().getChildrenFromFields();
                MapEntries entries = new MapEntries();
                elements(map, row).forEach(at -> entries.add(value(entry.getFirst(), at), value(entry.getLast(), at)));
                yield entries;
            }
            case BaseListVector list -> {
                List<@Nullable Object> values = new ArrayList<>();
                elements(list, row)
                        .forEach(at ->
                                values.add(value(column.getChildrenFromFields().getFirst(), at)));
                yield values;
            }
            case StructVector struct -> row(struct.getChildrenFromFields(), row);
            default -> column.getObject(row);
        };
    }

    private static IntStream elements(BaseListVector list, int row) {
        return IntStream.range(list.getElementStartIndex(row), list.getElementEndIndex(row));
    }

    private static Object inRange(FieldVector column, Object value, Type type) {
        checkArgument(
                FileShape.isInRange(value, type),
                "column '%s' has a value outside the range of %s",
                column.getName(),
                type);
        return value;
    }

    private static long micros(TimeStampVector column, long time) {
        // DuckDB's infinities are the same in every unit.
        if (time == Long.MAX_VALUE || time == -Long.MAX_VALUE) {
            return time;
        }
        return switch (((ArrowType.Timestamp) column.getField().getType()).getUnit()) {
            case SECOND -> TimeUnit.SECONDS.toMicros(time);
            case MILLISECOND -> TimeUnit.MILLISECONDS.toMicros(time);
            case MICROSECOND -> time;
            case NANOSECOND -> wholeMicros(column, time);
        };
    }

    private static long wholeMicros(FieldVector column, long nanos) {
        checkArgument(
                nanos % NANOS_PER_MICRO == 0,
                "column '%s' has a time that is finer than a microsecond; cast it",
                column.getName());
        return nanos / NANOS_PER_MICRO;
    }
}
