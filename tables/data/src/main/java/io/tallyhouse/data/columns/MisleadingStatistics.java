package io.tallyhouse.data.columns;

import com.google.common.collect.Streams;
import io.tallyhouse.data.thrift.BoundedThrift;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.hadoop.ParquetFileWriter;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.protocol.TField;
import shaded.parquet.org.apache.thrift.protocol.TProtocol;
import shaded.parquet.org.apache.thrift.protocol.TProtocolUtil;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/** Takes those statistics out of a file of ours by which a stock reader would skip rows that match. */
public final class MisleadingStatistics {
    /** The footer's length and the magic number. */
    private static final int TRAILER_BYTES = 8;

    private static final byte END_OF_STRUCT = 0;

    private MisleadingStatistics() {}

    public static boolean hasUuids(Schema schema) {
        return TypeUtil.find(schema, type -> type.typeId() == Type.TypeID.UUID) != null;
    }

    /** For a file that DuckDB wrote. */
    public static void removeFrom(Path file, Schema schema) throws IOException {
        if (!hasUuids(schema)
                && TypeUtil.find(
                                schema,
                                type -> type.isListType()
                                        && type.asListType().elementType().isNestedType())
                        == null) {
            return;
        }
        try (FileChannel channel =
                FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS)) {
            long start = channel.size() - TRAILER_BYTES - footerBytes(from(channel, channel.size() - TRAILER_BYTES));
            byte[] end = from(channel, start);
            writeWithout(end, Channels.newOutputStream(channel.truncate(start)));
        }
    }

    /** @param end a file's last bytes, which include its footer */
    public static void writeWithout(byte[] end, OutputStream out) throws IOException {
        int start = end.length - TRAILER_BYTES - footerBytes(end);
        ByteArrayOutputStream footer = new ByteArrayOutputStream();
        try {
            copy(ByteBuffer.wrap(end, start, footerBytes(end)), footer);
        } catch (TException damaged) {
            throw new IOException("cannot read the footer that was written", damaged);
        }
        out.write(end, 0, start);
        footer.writeTo(out);
        BytesUtils.writeIntLittleEndian(out, footer.size());
        out.write(ParquetFileWriter.MAGIC);
    }

    /** It decodes one row group at a time, since a file of very repetitive rows is mostly footer. */
    private static void copy(ByteBuffer footer, OutputStream out) throws TException, IOException {
        TProtocol in = BoundedThrift.of(footer);
        List<SchemaElement> leaves = new ArrayList<>();
        int copied = footer.position();
        in.readStructBegin();
        for (TField field = in.readFieldBegin(); field.type != END_OF_STRUCT; field = in.readFieldBegin()) {
            if (field.id == FileMetaData._Fields.SCHEMA.getThriftFieldId()) {
                for (int left = in.readListBegin().size; left > 0; left--) {
                    leaves.add(new SchemaElement());
                    leaves.getLast().read(in);
                }
                leaves.removeIf(element -> !element.isSetType());
            } else if (field.id == FileMetaData._Fields.ROW_GROUPS.getThriftFieldId()) {
                int count = in.readListBegin().size;
                out.write(footer.array(), footer.arrayOffset() + copied, footer.position() - copied);
                for (int left = count; left > 0; left--) {
                    RowGroup group = new RowGroup();
                    group.read(in);
                    Streams.forEachPair(
                            leaves.stream(), group.columns.stream(), (leaf, chunk) -> mend(leaf, chunk.meta_data));
                    group.write(new TCompactProtocol(new TIOStreamTransport(out)));
                }
                copied = footer.position();
            } else {
                TProtocolUtil.skip(in, field.type);
            }
        }
        out.write(footer.array(), footer.arrayOffset() + copied, footer.limit() - copied);
    }

    private static void mend(SchemaElement leaf, ColumnMetaData chunk) {
        boolean isUuid = leaf.isSetLogicalType() && leaf.logicalType.isSetUUID();
        if (isUuid) {
            hideDictionary(chunk);
        }
        Statistics statistics = chunk.statistics;
        if (statistics == null) {
            return;
        }
        // Iceberg's Java library compares UUIDs as signed, so any bounds mislead it about a constant of the other sign.
        if (isUuid) {
            statistics.unsetMin();
            statistics.unsetMax();
            statistics.unsetMin_value();
            statistics.unsetMax_value();
        }
        // DuckDB counts a null struct in a list twice, and then takes its fields for always null.
        int list = chunk.path_in_schema.indexOf("list");
        if (list > 0 && chunk.path_in_schema.size() > list + 2) {
            statistics.unsetNull_count();
        }
    }

    /** That library also skips a row group by its dictionary, unless the footer says that some pages may have none. */
    public static void hideDictionary(ColumnMetaData chunk) {
        chunk.unsetEncoding_stats();
        if (!chunk.encodings.contains(Encoding.PLAIN)) {
            chunk.setEncodings(Stream.concat(chunk.encodings.stream(), Stream.of(Encoding.PLAIN))
                    .toList());
        }
    }

    private static byte[] from(FileChannel file, long offset) throws IOException {
        return Channels.newInputStream(file.position(offset)).readAllBytes();
    }

    private static int footerBytes(byte[] end) throws IOException {
        return BytesUtils.readIntLittleEndian(end, end.length - TRAILER_BYTES);
    }
}
