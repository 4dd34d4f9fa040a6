package io.tallyhouse.data.parquet;

import com.github.luben.zstd.ZstdDecompressCtx;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.CodecFactory;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;

/** Decompressors that outlast a file, because setting them up costs more than reading a tiny one does. */
final class PageCodecs implements CompressionCodecFactory {
    private final CodecFactory stock = new CodecFactory(new Configuration(false), 0);
    private final ZstdDecompressCtx zstd = new ZstdDecompressCtx();
    private final ParquetReadOptions readOptions = ParquetReadOptions.builder(new PlainParquetConfiguration())
            .withCodecFactory(this)
            .withPageChecksumVerification(true)
            .withUseHadoopVectoredIo(false)
            .build();

    ParquetReadOptions readOptions() {
        return readOptions;
    }

    @Override
    public BytesInputDecompressor getDecompressor(CompressionCodecName codec) {
        return new BytesInputDecompressor() {
            @Override
            public BytesInput decompress(BytesInput page, int size) throws IOException {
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

    void close() {
        stock.release();
        zstd.close();
    }
}
