package io.tallyhouse.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.tallyhouse.cli.transfer.LocalParquet;
import io.tallyhouse.data.columns.DeclaredTypes;
import io.tallyhouse.data.parquet.PageCodecs;
import io.tallyhouse.ingest.WriterNotes;
import io.tallyhouse.ingest.rows.ExactValues;
import io.tallyhouse.ingest.text.Event;
import io.tallyhouse.ingest.text.JsonSyntax;
import io.tallyhouse.ingest.text.Value;
import io.tallyhouse.model.Failure;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/** A Parquet file's rows as events, whose lines are their row numbers. The server then checks them like any others. */
final class ParquetEvents implements Closeable {
    private static final byte[] MAGIC = "PAR1".getBytes(UTF_8);

    private final ParquetFileReader file;
    private final MessageType columns;
    private final Set<String> jsonColumns = new HashSet<>();
    private @Nullable RecordReader<Group> group;
    private long leftInGroup;
    private long row;

    ParquetEvents(Path path, Set<String> ignored) throws IOException {
        try {
            file = ParquetFileReader.open(
                    new LocalInputFile(path),
                    ParquetReadOptions.builder(new PlainParquetConfiguration())
                            .withPageChecksumVerification(true)
                            .build());
        } catch (RuntimeException damaged) {
            throw Failure.INVALID.because(path + " is damaged or cut short: " + damaged.getMessage(), damaged);
        }
        MessageType all = file.getFileMetaData().getSchema();
        columns = new MessageType(
                all.getName(),
                all.getFields().stream()
                        .filter(column -> !ignored.contains(column.getName().toLowerCase(Locale.ROOT)))
                        .toList());
        file.setRequestedSchema(columns);
        WriterNotes notes = WriterNotes.of(file.getFileMetaData().getKeyValueMetaData());
        notes.requireDispensable(all::containsField, name -> !ignored.contains(name.toLowerCase(Locale.ROOT)));
        if (notes.hasOldTimestamps()) {
            LocalParquet.checkValues(path, schema());
        }
    }

    /** A pipe is not looked into, since that would use up its first bytes. */
    static boolean isParquet(Path path) throws IOException {
        if (!Files.isRegularFile(path)) {
            return false;
        }
        try (InputStream in = Files.newInputStream(path)) {
            return Arrays.equals(in.readNBytes(MAGIC.length), MAGIC);
        }
    }

    Schema schema() {
        return ParquetTypes.schema(columns);
    }

    /** Prepares the rows for a table. Refuses what the server could only take by guessing a type, or would misread. */
    void fit(Schema table) {
        for (NestedField column : schema().columns()) {
            NestedField target = find(table.asStruct(), column.name());
            if (target == null) {
                throw Failure.INVALID.because("the table has no column '%s'; add it, or leave it out with -o ignore=%s"
                        .formatted(column.name(), column.name()));
            }
            if (ExactValues.holdsJson(target) && column.type() instanceof Types.StringType) {
                jsonColumns.add(column.name());
            } else if (!LogicalTypeAnnotation.unknownType()
                    .equals(columns.getType(column.name()).getLogicalTypeAnnotation())) {
                requireSameReading(column.name(), column.type(), target);
            }
        }
    }

    private static @Nullable NestedField find(Types.StructType struct, String name) {
        List<NestedField> alike = struct.fields().stream()
                .filter(field -> field.name().equalsIgnoreCase(name))
                .toList();
        return alike.size() == 1 ? alike.getFirst() : struct.field(name);
    }

    /** On their way, bytes are hex and JSON is a string, so only the two types together say what a string stands for. */
    private static void requireSameReading(String path, Type stored, NestedField target) {
        Type wanted = target.type();
        if (stored.isStructType() && wanted.isStructType()) {
            for (NestedField field : stored.asStructType().fields()) {
                NestedField inner = find(wanted.asStructType(), field.name());
                if (inner != null) {
                    requireSameReading(path + "." + field.name(), field.type(), inner);
                }
            }
        } else if (stored.isNestedType() && stored.typeId() == wanted.typeId()) {
            Streams.forEachPair(
                    stored.asNestedType().fields().stream(),
                    wanted.asNestedType().fields().stream(),
                    (part, inner) -> requireSameReading(
                            path + "." + part.name(), part.type(), DeclaredTypes.part(target, inner)));
        } else if ((holdsBytes(stored) || holdsBytes(wanted)) && !(isBytes(stored) && isBytes(wanted))) {
            throw Failure.INVALID.because(
                    "column '%s' holds %s in the file, and %s in the table".formatted(path, stored, wanted));
        } else if (ExactValues.holdsJson(target) && stored instanceof Types.StringType) {
            throw Failure.INVALID.because(
                    "column '%s' holds JSON inside another column; post the file whole".formatted(path));
        }
    }

    private static boolean holdsBytes(Type type) {
        return TypeUtil.find(type, ParquetEvents::isBytes) != null;
    }

    private static boolean isBytes(Type type) {
        return type instanceof Types.BinaryType || type instanceof Types.FixedType;
    }

    /** Text for a column of JSON is JSON already, as an export of that column has it. */
    private Event withJson(Event read) {
        Event event = new Event(read.line());
        for (Event.Field field : read.fields()) {
            Value value = field.value();
            try {
                event.add(
                        field.name(), value != null && jsonColumns.contains(field.name()) ? json(value.text()) : value);
            } catch (IllegalArgumentException notJson) {
                throw read.refusal(field.name(), "its column holds JSON, and " + notJson.getMessage());
            }
        }
        return event;
    }

    private static Value json(String text) {
        Value value = JsonSyntax.parse(text);
        if (value == null) {
            throw new IllegalArgumentException("an event cannot tell JSON's null from no value; post the file whole");
        }
        return value;
    }

    @Nullable
    Event next() {
        try {
            while (leftInGroup == 0) {
                file.getRowGroups().stream()
                        .limit(1)
                        .flatMap(first -> first.getColumns().stream())
                        .forEach(chunk ->
                                PageCodecs.requireKnown(chunk.getCodec().getParquetCompressionCodec()));
                PageReadStore pages = file.readNextRowGroup();
                if (pages == null) {
                    return null;
                }
                leftInGroup = pages.getRowCount();
                group = new ColumnIOFactory()
                        .getColumnIO(columns)
                        .getRecordReader(pages, new GroupRecordConverter(columns));
            }
            leftInGroup--;
            return withJson(ParquetValues.fields(requireNonNull(group).read(), ++row));
        } catch (IOException | RuntimeException | LinkageError problem) {
            throw Failure.INVALID.because(
                    "cannot read on from row %d: %s".formatted(row, problem.getMessage()), problem);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
