package io.tallyhouse.data.merge;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.tallyhouse.data.parquet.RowWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.zip.CRC32;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridEncoder;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.apache.parquet.schema.Type.Repetition;

/** Writes each column as one page, which has a dictionary if the column has many rows and repeats its values. */
final class ChunkEncoder implements AutoCloseable {
    private static final int MAX_DICTIONARY_BYTES = 1 << 20;

    /** A column that has repeated few of its first so many values gets no dictionary. */
    private static final int SAMPLE_VALUES = 8192;

    private static final int FIRST_RUN_BYTES = 64;

    private final ByteArrayOutputStream out;
    private final boolean hasFewRows;
    private final ZstdCompressCtx zstd = new ZstdCompressCtx();
    private final ByteArrayOutputStream page = new ByteArrayOutputStream();
    private long plainBytes;

    ChunkEncoder(ByteArrayOutputStream out, int rows) {
        this.out = out;
        this.hasFewRows = rows < RowWriter.FEW_ROWS;
        zstd.setLevel(hasFewRows ? 1 : Zstd.defaultCompressionLevel());
    }

    /** Returns all of the chunk's description but its type and statistics. */
    ColumnMetaData write(ColumnValues column) throws IOException {
        int start = out.size();
        plainBytes = 0;
        int[] indexes = new int[hasFewRows || column.isBoolean() ? 0 : column.rows() - column.nulls.cardinality()];
        int entries = indexes.length == 0 ? 0 : writeDictionary(column, indexes);
        int dataStart = out.size();
        page.reset();
        if (column.type.isRepetition(Repetition.OPTIONAL)) {
            byte[] levels = runs(1, column.rows(), row -> column.nulls.get(row) ? 0 : 1);
            BytesUtils.writeIntLittleEndian(page, levels.length);
            page.writeBytes(levels);
        }
        if (entries > 0) {
            int width = Math.max(1, BytesUtils.getWidthFromMaxInt(entries - 1));
            page.write(width);
            page.writeBytes(runs(width, indexes.length, value -> indexes[value]));
        } else if (column.isBoolean()) {
            page.writeBytes(packed(column));
        } else {
            page.write(column.bytes(), 0, column.size());
        }
        Encoding encoding = entries > 0 ? Encoding.PLAIN_DICTIONARY : Encoding.PLAIN;
        writePage(new PageHeader()
                .setType(PageType.DATA_PAGE)
                .setData_page_header(new DataPageHeader(column.rows(), encoding, Encoding.RLE, Encoding.RLE)));
        ColumnMetaData chunk = new ColumnMetaData()
                .setEncodings(List.of(encoding, Encoding.RLE))
                .setPath_in_schema(List.of(column.type.getName()))
                .setCodec(CompressionCodec.ZSTD)
                .setNum_values(column.rows())
                .setTotal_uncompressed_size(plainBytes)
                .setTotal_compressed_size(out.size() - start)
                .setData_page_offset(dataStart);
        return entries > 0 ? chunk.setDictionary_page_offset(start) : chunk;
    }

    @Override
    public void close() {
        zstd.close();
    }

    /** Fills in each value's index, and returns the number of entries. Zero if a dictionary would save little. */
    private int writeDictionary(ColumnValues column, int[] indexes) throws IOException {
        Map<ByteBuffer, Integer> entries = new HashMap<>();
        page.reset();
        int at = 0;
        for (int value = 0; value < indexes.length; value++) {
            int length = column.end(at) - at;
            Integer known = entries.putIfAbsent(ByteBuffer.wrap(column.bytes(), at, length), entries.size());
            if (known == null) {
                page.write(column.bytes(), at, length);
            }
            indexes[value] = known == null ? entries.size() - 1 : known;
            at += length;
            boolean isJudged = value + 1 == SAMPLE_VALUES || value + 1 == indexes.length;
            if (page.size() > MAX_DICTIONARY_BYTES || (isJudged && page.size() + 2L * value >= at)) {
                return 0;
            }
        }
        writePage(new PageHeader()
                .setType(PageType.DICTIONARY_PAGE)
                .setDictionary_page_header(new DictionaryPageHeader(entries.size(), Encoding.PLAIN_DICTIONARY)));
        return entries.size();
    }

    private void writePage(PageHeader header) throws IOException {
        byte[] body = zstd.compress(page.toByteArray());
        CRC32 checksum = new CRC32();
        checksum.update(body);
        int start = out.size();
        Util.writePageHeader(
                header.setUncompressed_page_size(page.size())
                        .setCompressed_page_size(body.length)
                        .setCrc((int) checksum.getValue()),
                out);
        plainBytes += out.size() - start + page.size();
        out.writeBytes(body);
    }

    private static byte[] packed(ColumnValues booleans) {
        byte[] bits = new byte[Math.ceilDiv(booleans.size(), Byte.SIZE)];
        for (int bit = 0; bit < booleans.size(); bit++) {
            bits[bit / Byte.SIZE] |= (byte) (booleans.bytes()[bit] << bit % Byte.SIZE);
        }
        return bits;
    }

    private static byte[] runs(int width, int count, IntUnaryOperator valueAt) throws IOException {
        try (var runs = new RunLengthBitPackingHybridEncoder(
                width, FIRST_RUN_BYTES, MAX_DICTIONARY_BYTES, HeapByteBufferAllocator.getInstance())) {
            for (int index = 0; index < count; index++) {
                runs.writeInt(valueAt.applyAsInt(index));
            }
            ByteArrayOutputStream encoded = new ByteArrayOutputStream();
            runs.toBytes().writeAllTo(encoded);
            return encoded.toByteArray();
        }
    }
}
