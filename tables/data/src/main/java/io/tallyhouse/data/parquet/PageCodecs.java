package io.tallyhouse.data.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.luben.zstd.ZstdDecompressCtx;
import io.tallyhouse.data.pages.Unpacker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.hadoop.CodecFactory;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.xerial.snappy.Snappy;

/** Decompressors that outlast a file, because setting them up costs more than reading a tiny one does. */
public final class PageCodecs implements Unpacker {
    private final CodecFactory stock = new CodecFactory(new Configuration(false), 0);
    private final ZstdDecompressCtx zstd = new ZstdDecompressCtx();

    /** Refuses the codecs whose libraries are not installed. */
    public static void requireKnown(CompressionCodec codec) {
        checkArgument(
                codec != CompressionCodec.LZ4 && codec != CompressionCodec.LZO && codec != CompressionCodec.BROTLI,
                "its compression, %s, is not supported; write it with Zstandard, Snappy, gzip or LZ4_RAW",
                codec);
    }

    @Override
    public BytesInput unpack(ColumnDescriptor column, CompressionCodec codec, PageHeader header, ByteBuffer body) {
        return decompress(codec, body, header.uncompressed_page_size);
    }

    @Override
    public BytesInput unpackValues(CompressionCodec codec, ByteBuffer values, int size) {
        return decompress(codec, values, size);
    }

    /** The usual codecs are called directly, since the stock ones set up a stream for each page. */
    BytesInput decompress(CompressionCodec codec, ByteBuffer page, int size) {
        requireKnown(codec);
        byte[] bytes = page.array();
        int offset = page.arrayOffset() + page.position();
        int length = page.remaining();
        try {
            return switch (codec) {
                case UNCOMPRESSED -> BytesInput.from(bytes, offset, length);
                case ZSTD -> {
                    byte[] plain = new byte[size];
                    yield BytesInput.from(plain, 0, zstd.decompressByteArray(plain, 0, size, bytes, offset, length));
                }
                case SNAPPY -> {
                    // Snappy writes as much as the page says, whatever room it is given.
                    checkArgument(Snappy.uncompressedLength(bytes, offset, length) == size, "a page has two sizes");
                    byte[] plain = new byte[size];
                    yield BytesInput.from(plain, 0, Snappy.uncompress(bytes, offset, length, plain, 0));
                }
                default ->
                    stock.getDecompressor(CompressionCodecName.fromParquet(codec))
                            .decompress(BytesInput.from(bytes, offset, length), size);
            };
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    void close() {
        stock.release();
        zstd.close();
    }
}
