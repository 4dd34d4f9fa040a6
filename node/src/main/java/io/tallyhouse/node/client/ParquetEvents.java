package io.tallyhouse.node.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tallyhouse.model.Failure;
import io.tallyhouse.worker.ingest.text.Event;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import org.apache.iceberg.Schema;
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
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/** A Parquet file's rows as events, whose lines are their row numbers. The server then checks them like any others. */
final class ParquetEvents implements Closeable {
    private static final byte[] MAGIC = "PAR1".getBytes(UTF_8);

    private final ParquetFileReader file;
    private final MessageType columns;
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

    /** Refuses what the server could only take by guessing a type, or by taking bytes for their hex. */
    void checkColumns(Schema table) {
        for (var column : columns.getFields()) {
            NestedField target = table.caseInsensitiveFindField(column.getName());
            if (target == null) {
                throw Failure.INVALID.because("the table has no column '%s'; add it, or leave it out with -o ignore=%s"
                        .formatted(column.getName(), column.getName()));
            }
            if (column.isPrimitive()
                    && ParquetValues.isBytes(column.asPrimitiveType())
                    && target.type().equals(Types.StringType.get())) {
                throw Failure.INVALID.because(
                        "column '%s' holds bytes in the file, and text in the table".formatted(column.getName()));
            }
        }
    }

    @Nullable
    Event next() {
        try {
            while (leftInGroup == 0) {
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
            return ParquetValues.fields(requireNonNull(group).read(), ++row);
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
