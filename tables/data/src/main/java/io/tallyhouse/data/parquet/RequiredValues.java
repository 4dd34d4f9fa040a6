package io.tallyhouse.data.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.google.common.io.LittleEndianDataInputStream;
import io.tallyhouse.data.columns.Footers;
import io.tallyhouse.data.pages.ChunkWindow;
import io.tallyhouse.data.pages.PackedRuns;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/**
 * Looks for a null in the fields that a table requires and a file stores as optional. Where no count rules one out, it
 * reads the definition levels, which say at what depth each value is null. It runs in a node, so every length is bounded.
 */
final class RequiredValues {
    private static final int MAX_FOOTER_BYTES = 4 << 20;
    private static final int MAX_BYTES_AT_ONCE = 64 << 20;
    private static final long MAX_BYTES = 2L << 30;
    private static final long MAX_STORED_LEVELS = 500_000_000;
    private static final int MAX_HEADER_BYTES = 1 << 20;

    /** A larger page is unpacked only as far as its levels go. SQL writes pages of 100 MB, with Zstandard. */
    private static final int SMALL_PAGE_BYTES = 4 << 20;

    /** Zstandard unpacks a block at a time. */
    private static final int BLOCK_BYTES = 128 << 10;

    /** The footer's length and the magic number. */
    private static final int TRAILER_BYTES = 8;

    /** @param required the names of the fields that are null at these definition levels */
    private record Witness(ColumnDescriptor column, Map<Integer, String> required) {}

    private final Map<List<String>, Witness> witnesses = new HashMap<>();
    private long bytesRead;
    private long levelsRead;

    /**
     * @param file has the table's field ids
     * @param withoutNulls the fields in which the commit counts none
     */
    RequiredValues(MessageType file, Schema schema, Set<Integer> withoutNulls) {
        for (String[] leaf : file.getPaths()) {
            ColumnDescriptor column = file.getColumnDescription(leaf);
            Type.ID leafId = column.getPrimitiveType().getId();
            if (leafId != null && withoutNulls.contains(leafId.intValue())) {
                continue;
            }
            // A group's first leaf speaks for it.
            for (int depth = leaf.length; depth > 0; depth--) {
                String[] path = Arrays.copyOf(leaf, depth);
                Type stored = file.getType(path);
                if (depth < leaf.length && !stored.asGroupType().getFieldName(0).equals(leaf[depth])) {
                    break;
                }
                NestedField field = stored.getId() == null
                        ? null
                        : schema.findField(stored.getId().intValue());
                if (field != null && field.isRequired() && stored.isRepetition(Type.Repetition.OPTIONAL)) {
                    witnesses
                            .computeIfAbsent(List.of(leaf), _ -> new Witness(column, new HashMap<>()))
                            .required()
                            .put(file.getMaxDefinitionLevel(path) - 1, field.name());
                }
            }
        }
    }

    /** Whether the file must be read to know. */
    boolean areInDoubt() {
        return !witnesses.isEmpty();
    }

    void requireIn(ObjectStore store, StoredObject object) throws IOException {
        long footerEnd = object.size() - TRAILER_BYTES;
        int footerBytes = read(store, object, footerEnd, Integer.BYTES).getInt();
        requireSmall(footerBytes <= MAX_FOOTER_BYTES);
        FileMetaData footer =
                StoredFile.decode(read(store, object, footerEnd - footerBytes, footerBytes), new FileMetaData());
        PageCodecs codecs = new PageCodecs();
        try {
            for (RowGroup group : footer.row_groups) {
                for (ColumnChunk stored : group.columns) {
                    ColumnMetaData chunk = stored.meta_data;
                    Witness witness = witnesses.get(chunk.path_in_schema);
                    if (witness != null && mayHaveNulls(chunk)) {
                        ChunkWindow pages = new ChunkWindow(
                                chunk.total_compressed_size,
                                (offset, length) -> read(store, object, StoredFile.start(chunk) + offset, length));
                        checkPages(pages, chunk, witness, codecs);
                    }
                }
            }
        } finally {
            codecs.close();
        }
    }

    private static boolean mayHaveNulls(ColumnMetaData chunk) {
        return chunk.num_values > 0
                && !(chunk.isSetStatistics() && chunk.statistics.isSetNull_count() && chunk.statistics.null_count == 0);
    }

    private void checkPages(ChunkWindow pages, ColumnMetaData chunk, Witness witness, PageCodecs codecs)
            throws IOException {
        int width = BytesUtils.getWidthFromMaxInt(witness.column().getMaxDefinitionLevel());
        PackedRuns.Visitor check = (level, _) -> {
            requireSmall(++levelsRead <= MAX_STORED_LEVELS);
            String field = witness.required().get(level);
            checkArgument(field == null, "the required column %s has nulls", field);
        };
        for (long left = chunk.num_values, offset = 0; left > 0; ) {
            ByteBuffer ahead = pages.upTo(offset, MAX_HEADER_BYTES);
            PageHeader header = StoredFile.decode(ahead, new PageHeader());
            offset += ahead.position();
            int values = StoredFile.values(header);
            checkArgument(values >= 0 && header.compressed_page_size >= 0, "a page's size is negative");
            if (values > 0) {
                ByteBuffer levels = levels(header, pages, offset, chunk.codec, witness.column(), codecs);
                checkArgument(PackedRuns.read(levels, width, values, check), "its levels are damaged");
            }
            offset += header.compressed_page_size;
            left -= values;
        }
    }

    private ByteBuffer levels(
            PageHeader header,
            ChunkWindow pages,
            long offset,
            CompressionCodec codec,
            ColumnDescriptor column,
            PageCodecs codecs)
            throws IOException {
        if (header.type == PageType.DATA_PAGE_V2) {
            DataPageHeaderV2 page = header.data_page_header_v2;
            int skipped = page.repetition_levels_byte_length;
            int length = page.definition_levels_byte_length;
            checkArgument(
                    skipped >= 0 && (long) skipped + length <= header.compressed_page_size, "its levels are damaged");
            return pages.exactly(offset + skipped, length);
        }
        DataPageHeader page = header.data_page_header;
        boolean isLarge = codec == CompressionCodec.ZSTD && header.uncompressed_page_size > SMALL_PAGE_BYTES;
        count(isLarge ? BLOCK_BYTES : header.uncompressed_page_size);
        try (InputStream plain = isLarge
                ? new ZstdInputStreamNoFinalizer(
                        pages.stream(offset, header.compressed_page_size), RecyclingBufferPool.INSTANCE)
                : codecs.decompress(
                                codec,
                                pages.exactly(offset, header.compressed_page_size),
                                header.uncompressed_page_size)
                        .toInputStream()) {
            if (column.getMaxRepetitionLevel() > 0) {
                var _ = nextLevels(plain, page.repetition_level_encoding);
            }
            return nextLevels(plain, page.definition_level_encoding);
        }
    }

    private ByteBuffer nextLevels(InputStream page, Encoding encoding) throws IOException {
        checkArgument(encoding == Encoding.RLE, "its nulls are encoded as %s, which is not supported", encoding);
        LittleEndianDataInputStream in = new LittleEndianDataInputStream(page);
        int length = in.readInt();
        count(length);
        byte[] levels = new byte[length];
        in.readFully(levels);
        return ByteBuffer.wrap(levels);
    }

    private ByteBuffer read(ObjectStore store, StoredObject object, long offset, long length) {
        checkArgument(offset >= 0 && length > 0 && length <= object.size() - offset, "a part of it lies outside it");
        count(length);
        return ByteBuffer.wrap(Footers.read(store, object, offset, (int) length))
                .order(ByteOrder.LITTLE_ENDIAN);
    }

    private void count(long bytes) {
        bytesRead += bytes;
        requireSmall(bytes >= 0 && bytes <= MAX_BYTES_AT_ONCE && bytesRead <= MAX_BYTES);
    }

    private static void requireSmall(boolean condition) {
        checkArgument(
                condition,
                "it stores a required column as optional, and is too large to be searched for nulls; write smaller files");
    }
}
