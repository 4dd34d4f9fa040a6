package io.tallyhouse.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Lists;
import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tallyhouse.cli.ingest.ParquetTypes;
import io.tallyhouse.ingest.WriterNotes;
import io.tallyhouse.model.Failure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;
import org.apache.iceberg.types.Types;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReadStoreImpl;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/** What an import keeps of a Parquet file's footer. */
record SourceFooter(InputFile file, MessageType columns, long rows, String writer, WriterNotes notes) {
    private static final int NANOS_PER_MICRO = 1000;

    /** Most files of a source have the same columns. */
    private static final Interner<MessageType> SHARED = Interners.newWeakInterner();

    private static final Interner<Map<String, String>> SHARED_NOTES = Interners.newWeakInterner();

    static SourceFooter of(InputFile file) {
        try (ParquetFileReader reader = open(file)) {
            return new SourceFooter(
                    file,
                    SHARED.intern(reader.getFileMetaData().getSchema()),
                    reader.getRecordCount(),
                    Strings.nullToEmpty(reader.getFileMetaData().getCreatedBy()),
                    WriterNotes.of(SHARED_NOTES.intern(reader.getFileMetaData().getKeyValueMetaData())));
        } catch (IOException | RuntimeException problem) {
            throw Failure.INVALID.because(
                    "cannot read %s as Parquet: %s".formatted(file.location(), problem.getMessage()), problem);
        }
    }

    Types.StructType types() {
        List<List<String>> paths = Lists.transform(columns.getPaths(), List::of);
        checkArgument(Set.copyOf(paths).size() == paths.size(), "two of its columns have the same name");
        return ParquetTypes.withUnknowns(columns);
    }

    String contentDigest() {
        try (SeekableInputStream content = file.newStream()) {
            Hasher digest = Hashing.murmur3_128().newHasher();
            content.transferTo(Funnels.asOutputStream(digest));
            return digest.hash().toString();
        } catch (IOException problem) {
            throw new UncheckedIOException(
                    "cannot read %s: %s".formatted(file.location(), problem.getMessage()), problem);
        }
    }

    /** Tables keep microseconds. Spark and pandas store nanoseconds, though their values seldom have any. */
    void requireWholeMicroseconds() throws IOException {
        List<ColumnDescriptor> finer = columns.getColumns().stream()
                .filter(SourceFooter::hasNanoseconds)
                .toList();
        if (finer.isEmpty()) {
            return;
        }
        try (ParquetFileReader reader = open(file)) {
            reader.setRequestedSchema(finer);
            for (PageReadStore pages = reader.readNextRowGroup(); pages != null; pages = reader.readNextRowGroup()) {
                ColumnReadStoreImpl store = new ColumnReadStoreImpl(
                        pages,
                        new GroupRecordConverter(columns).getRootConverter(),
                        columns,
                        reader.getFileMetaData().getCreatedBy());
                for (ColumnDescriptor column : finer) {
                    requireWhole(
                            store.getColumnReader(column),
                            pages.getPageReader(column).getTotalValueCount());
                }
            }
        }
    }

    private static void requireWhole(ColumnReader values, long count) {
        ColumnDescriptor column = values.getDescriptor();
        for (long left = count; left > 0; left--, values.consume()) {
            if (values.getCurrentDefinitionLevel() == column.getMaxDefinitionLevel()) {
                long nanos = isInt96(column)
                        ? values.getBinary()
                                .toByteBuffer()
                                .order(ByteOrder.LITTLE_ENDIAN)
                                .getLong()
                        : values.getLong();
                checkArgument(
                        nanos % NANOS_PER_MICRO == 0,
                        "column '%s' has a time that is finer than a microsecond",
                        column.getPath()[0]);
            }
        }
    }

    private static boolean hasNanoseconds(ColumnDescriptor column) {
        return switch (column.getPrimitiveType().getLogicalTypeAnnotation()) {
            case LogicalTypeAnnotation.TimestampLogicalTypeAnnotation time ->
                time.getUnit() == LogicalTypeAnnotation.TimeUnit.NANOS;
            case LogicalTypeAnnotation.TimeLogicalTypeAnnotation time ->
                time.getUnit() == LogicalTypeAnnotation.TimeUnit.NANOS;
            case null, default -> isInt96(column);
        };
    }

    private static boolean isInt96(ColumnDescriptor column) {
        return column.getPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.INT96;
    }

    private static ParquetFileReader open(InputFile file) throws IOException {
        return ParquetFileReader.open(
                new ForParquet(file),
                ParquetReadOptions.builder(new PlainParquetConfiguration()).build());
    }

    /** Iceberg's own adapter is not public. */
    private record ForParquet(InputFile file) implements org.apache.parquet.io.InputFile {
        @Override
        public long getLength() {
            return file.getLength();
        }

        @Override
        public DelegatingSeekableInputStream newStream() {
            SeekableInputStream content = file.newStream();
            return new DelegatingSeekableInputStream(content) {
                @Override
                public long getPos() throws IOException {
                    return content.getPos();
                }

                @Override
                public void seek(long position) throws IOException {
                    content.seek(position);
                }
            };
        }

        @Override
        public String toString() {
            return "it";
        }
    }
}
