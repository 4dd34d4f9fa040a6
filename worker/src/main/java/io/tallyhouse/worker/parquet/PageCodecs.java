package io.tallyhouse.worker.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.luben.zstd.ZstdDecompressCtx;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.hadoop.CodecFactory;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;

/**
 * Decompressors that last for a whole job, because setting them up costs more than reading a tiny file does. They refuse
 * a page that would inflate past a limit.
 */
final class PageCodecs implements CompressionCodecFactory, AutoCloseable {
    private final CodecFactory stock = new CodecFactory(new Configuration(false), 0);
    private final ZstdDecompressCtx zstd = new ZstdDecompressCtx();
    private long maxPageBytes;

    void limitPagesTo(long bytes) {
        maxPageBytes = bytes;
    }

    @Override
    public BytesInputDecompressor getDecompressor(CompressionCodecName codec) {
        return new BytesInputDecompressor() {
            @Override
            public BytesInput decompress(BytesInput page, int size) throws IOException {
                checkArgument(size <= maxPageBytes, "it has a page of %s bytes", size);
                // The stock one opens a native stream for each page.
                return codec == CompressionCodecName.ZSTD
                        ? BytesInput.from(zstd.decompress(page.toInputStream().readAllBytes(), size))
                        : stock.getDecompressor(codec).decompress(page, size);
            }

            @Override
            public void decompress(ByteBuffer page, int pageSize, ByteBuffer target, int size) {
                throw new UnsupportedOperationException("pages are read on the heap");
            }

            @Override
            public void release() {}
        };
    }

    @Override
    public BytesInputCompressor getCompressor(CompressionCodecName codec) {
        return stock.getCompressor(codec);
    }

    /** Called as each file is closed. */
    @Override
    public void release() {}

    @Override
    public void close() {
        stock.release();
        zstd.close();
    }
}
