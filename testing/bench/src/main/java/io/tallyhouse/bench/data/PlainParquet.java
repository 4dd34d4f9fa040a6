package io.tallyhouse.bench.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;

/**
 * The simplest valid Parquet: one row group, one plain page a column, field ids and statistics. The library's writer
 * takes too long to set up for hundreds of thousands of tiny files.
 */
final class PlainParquet {
    private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);

    private PlainParquet() {}

    static byte[] write(EventFile file) {
        ByteArrayOutputStream out = new ByteArrayOutputStream(file.columns() * (160 + 16 * file.rows()));
        List<SchemaElement> schema = new ArrayList<>();
        schema.add(new SchemaElement("table").setNum_children(file.columns()));
        List<ColumnChunk> chunks = new ArrayList<>();
        try {
            out.writeBytes(MAGIC);
            for (int column = 0; column < file.columns(); column++) {
                schema.add(element(column));
                chunks.add(writeChunk(out, file, column, schema.getLast()));
            }
            int footerStart = out.size();
            RowGroup group = new RowGroup(chunks, footerStart - MAGIC.length, file.rows());
            Util.writeFileMetaData(
                    new FileMetaData(1, schema, file.rows(), List.of(group))
                            .setCreated_by("tallyhouse-bench version 1.0.0 (build plain)")
                            .setColumn_orders(Collections.nCopies(
                                    file.columns(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder()))),
                    out);
            out.writeBytes(littleEndian(out.size() - footerStart));
            out.writeBytes(MAGIC);
        } catch (IOException impossibleInMemory) {
            throw new UncheckedIOException(impossibleInMemory);
        }
        return out.toByteArray();
    }

    private static SchemaElement element(int column) {
        SchemaElement element = new SchemaElement(EventFile.columnName(column))
                .setField_id(column + 1)
                .setRepetition_type(FieldRepetitionType.REQUIRED);
        return switch (ColumnKind.at(column)) {
            case TIMESTAMP -> element.setType(Type.INT64).setConverted_type(ConvertedType.TIMESTAMP_MICROS);
            case LONG -> element.setType(Type.INT64);
            case DOUBLE -> element.setType(Type.DOUBLE);
            case STRING -> element.setType(Type.BYTE_ARRAY).setConverted_type(ConvertedType.UTF8);
        };
    }

    private static ColumnChunk writeChunk(ByteArrayOutputStream out, EventFile file, int column, SchemaElement element)
            throws IOException {
        int start = out.size();
        int pageBytes = file.rows() * ColumnKind.at(column).plainBytes();
        Util.writePageHeader(
                new PageHeader(PageType.DATA_PAGE, pageBytes, pageBytes)
                        .setData_page_header(
                                new DataPageHeader(file.rows(), Encoding.PLAIN, Encoding.RLE, Encoding.RLE)),
                out);
        for (int row = 0; row < file.rows(); row++) {
            byte[] value = file.value(column, row);
            if (element.getType() == Type.BYTE_ARRAY) {
                out.writeBytes(littleEndian(value.length));
            }
            out.writeBytes(value);
        }
        int chunkBytes = out.size() - start;
        ColumnMetaData metadata = new ColumnMetaData(
                        element.getType(),
                        List.of(Encoding.PLAIN),
                        List.of(element.getName()),
                        CompressionCodec.UNCOMPRESSED,
                        file.rows(),
                        chunkBytes,
                        chunkBytes,
                        start)
                .setStatistics(new Statistics()
                        .setNull_count(0)
                        .setMin_value(file.lowerBound(column))
                        .setMax_value(file.upperBound(column)));
        return new ColumnChunk(0).setMeta_data(metadata);
    }

    private static byte[] littleEndian(int value) {
        return ByteBuffer.allocate(Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(value)
                .array();
    }
}
