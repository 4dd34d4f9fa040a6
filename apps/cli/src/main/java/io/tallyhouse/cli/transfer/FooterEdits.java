package io.tallyhouse.cli.transfer;

import com.google.common.collect.Streams;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.schema.MessageType;

/** Changes how a Parquet file in memory labels its columns. Its pages stay as and where they are. */
final class FooterEdits {
    /** The footer's length and the magic number. */
    private static final int TRAILER_BYTES = 8;

    private FooterEdits() {}

    /** Gives the file the names and field ids of these columns, which must otherwise be its own. */
    static byte[] relabeled(byte[] file, MessageType columns) throws IOException {
        int footerBytes = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(file.length - TRAILER_BYTES);
        int pagesEnd = file.length - TRAILER_BYTES - footerBytes;
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(file, pagesEnd, footerBytes));
        Streams.forEachPair(footer.schema.stream(), footerOf(columns).schema.stream(), (stored, wanted) -> {
            stored.setName(wanted.name).setField_id(wanted.field_id).setField_idIsSet(wanted.isSetField_id());
        });
        List<String[]> paths = columns.getPaths();
        footer.row_groups.forEach(group -> Streams.forEachPair(
                group.columns.stream(),
                paths.stream(),
                (chunk, path) -> chunk.meta_data.setPath_in_schema(List.of(path))));
        // A writer's notes repeat its own names and ids, and some readers would go by those.
        footer.unsetKey_value_metadata();
        return joined(file, pagesEnd, footer);
    }

    /** Iceberg's writer makes no file for no rows. */
    static byte[] empty(MessageType columns) throws IOException {
        return joined(ParquetFileWriter.MAGIC, ParquetFileWriter.MAGIC.length, footerOf(columns));
    }

    private static FileMetaData footerOf(MessageType columns) {
        var described = new org.apache.parquet.hadoop.metadata.FileMetaData(
                columns, Map.of(), org.apache.parquet.Version.FULL_VERSION);
        return new ParquetMetadataConverter().toParquetMetadata(1, new ParquetMetadata(described, List.of()));
    }

    private static byte[] joined(byte[] pages, int pagesEnd, FileMetaData footer) throws IOException {
        ByteArrayOutputStream encoded = new ByteArrayOutputStream();
        Util.writeFileMetaData(footer, encoded);
        return ByteBuffer.allocate(pagesEnd + encoded.size() + TRAILER_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(pages, 0, pagesEnd)
                .put(encoded.toByteArray())
                .putInt(encoded.size())
                .put(ParquetFileWriter.MAGIC)
                .array();
    }
}
