package io.tallyhouse.data.formats;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FSInputStream;
import org.apache.hadoop.fs.FilterFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.iceberg.io.SeekableInputStream;
import org.apache.iceberg.util.DateTimeUtil;
import org.apache.orc.OrcFile;
import org.apache.orc.Reader;
import org.apache.orc.RecordReader;
import org.apache.orc.TypeDescription;
import org.apache.orc.Writer;
import org.apache.orc.storage.ql.exec.vector.BytesColumnVector;
import org.apache.orc.storage.ql.exec.vector.ColumnVector;
import org.apache.orc.storage.ql.exec.vector.DecimalColumnVector;
import org.apache.orc.storage.ql.exec.vector.DoubleColumnVector;
import org.apache.orc.storage.ql.exec.vector.LongColumnVector;
import org.apache.orc.storage.ql.exec.vector.StructColumnVector;
import org.apache.orc.storage.ql.exec.vector.TimestampColumnVector;
import org.apache.orc.storage.ql.exec.vector.VectorizedRowBatch;
import org.jspecify.annotations.Nullable;

/** The rows of an ORC file, through ORC's own library. */
final class OrcRows implements AvroOrOrcFile.Format {
    private static final long STRIPE_BYTES = 16 << 20;
    private static final Path ONLY_FILE = new Path("/rows.orc");

    private final SeekableInputStream content;
    private final long sizeBytes;

    OrcRows(SeekableInputStream content, long sizeBytes) {
        this.content = content;
        this.sizeBytes = sizeBytes;
    }

    @Override
    public StoredTypes types() throws IOException {
        return OrcFooter.types(sizeBytes, (offset, length) -> {
            try {
                content.seek(offset);
                return content.readNBytes(length);
            } catch (IOException problem) {
                throw new UncheckedIOException(problem);
            }
        });
    }

    @Override
    public long forEachRow(Consumer<AvroOrOrcFile.Fields> each) throws IOException {
        long count = 0;
        try (Reader file = open(false);
                RecordReader rows = file.rows()) {
            VectorizedRowBatch batch = file.getSchema().createRowBatch();
            while (rows.nextBatch(batch)) {
                for (int row = 0; row < batch.size; row++, count++) {
                    each.accept(values(file.getSchema(), batch.cols, row));
                }
            }
        }
        return count;
    }

    @Override
    public long copyWithout(IntPredicate isLeftOut, OutputStream out) throws IOException {
        boolean isProleptic;
        try (Reader footer = open(false)) {
            isProleptic = footer.writerUsedProlepticGregorian();
        }
        int position = 0;
        try (Reader file = open(isProleptic);
                RecordReader rows = file.rows();
                Writer copy = create(file, out)) {
            file.getMetadataKeys().forEach(key -> copy.addUserMetadata(key, file.getMetadataValue(key)));
            VectorizedRowBatch batch = file.getSchema().createRowBatch();
            while (rows.nextBatch(batch)) {
                int kept = 0;
                for (int row = 0; row < batch.size; row++, position = Math.incrementExact(position)) {
                    if (!isLeftOut.test(position)) {
                        batch.selected[kept++] = row;
                    }
                }
                batch.setFilterContext(true, batch.selected, kept);
                copy.addRowBatch(batch);
                batch.reset();
            }
        }
        return position;
    }

    /** @param isProleptic the calendar in which to give dates. Iceberg's readers do not ask for that one */
    private Reader open(boolean isProleptic) throws IOException {
        Reader file = OrcFile.createReader(
                ONLY_FILE,
                OrcFile.readerOptions(new Configuration(false))
                        .useUTCTimestamp(true)
                        .convertToProlepticGregorian(isProleptic)
                        .maxLength(sizeBytes)
                        .filesystem(new FilterFileSystem() {
                            @Override
                            public FSDataInputStream open(Path path) {
                                return new FSDataInputStream(new Input());
                            }
                        }));
        // Without its key, such a column reads as masked values.
        checkArgument(file.getEncryptionVariants().length == 0, "it has encrypted columns");
        return file;
    }

    private static Writer create(Reader model, OutputStream out) throws IOException {
        return OrcFile.createWriter(
                ONLY_FILE,
                OrcFile.writerOptions(new Configuration(false))
                        .setSchema(model.getSchema())
                        .useUTCTimestamp(true)
                        .setProlepticGregorian(model.writerUsedProlepticGregorian())
                        .stripeSize(STRIPE_BYTES)
                        .blockPadding(false)
                        .fileSystem(new FilterFileSystem() {
                            @Override
                            public FSDataOutputStream create(
                                    Path path, boolean overwrite, int buffer, short copies, long block) {
                                return new FSDataOutputStream(out, null);
                            }

                            @Override
                            public short getDefaultReplication(Path path) {
                                return 1;
                            }
                        }));
    }

    private static AvroOrOrcFile.Fields values(TypeDescription struct, ColumnVector[] columns, int row) {
        return position ->
                value(struct.getChildren().get(position), columns[position], columns[position].isRepeating ? 0 : row);
    }

    private static @Nullable Object value(TypeDescription type, ColumnVector column, int row) {
        if (!column.noNulls && column.isNull[row]) {
            return null;
        }
        return switch (column) {
            case LongColumnVector truths
            when type.getCategory() == TypeDescription.Category.BOOLEAN -> truths.vector[row] != 0;
            case LongColumnVector numbers -> numbers.vector[row];
            case DoubleColumnVector numbers -> numbers.vector[row];
            case DecimalColumnVector decimals ->
                decimals.vector[row].getHiveDecimal().bigDecimalValue();
            case BytesColumnVector bytes ->
                ByteBuffer.wrap(
                        Arrays.copyOfRange(bytes.vector[row], bytes.start[row], bytes.start[row] + bytes.length[row]));
            // As Iceberg's readers do, since a delete hides what they see. pyarrow's nanoseconds can be negative.
            case TimestampColumnVector times ->
                DateTimeUtil.microsFromInstant(Instant.ofEpochMilli(times.time[row])
                        .truncatedTo(ChronoUnit.SECONDS)
                        .plusNanos(times.nanos[row]));
            case StructColumnVector struct -> values(type, struct.fields, row);
            default -> throw new IllegalArgumentException("a key cannot be of " + type);
        };
    }

    private final class Input extends FSInputStream {
        @Override
        public void seek(long position) throws IOException {
            content.seek(position);
        }

        @Override
        public long getPos() throws IOException {
            return content.getPos();
        }

        @Override
        public boolean seekToNewSource(long position) {
            return false;
        }

        @Override
        public int read() throws IOException {
            return content.read();
        }

        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
            return content.read(target, offset, length);
        }
    }
}
