package io.tallyhouse.model.catalog;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** A receipt as the reply of a request key. A replica that rewrites one leaves it plain, since compressors differ. */
public final class ReceiptBytes {
    /** No message starts so. */
    private static final ByteString GZIP_HEADER = ByteString.fromHex("1f8b08");

    private ReceiptBytes() {}

    public static ByteString compress(KeptReceipt receipt) {
        ByteString.Output bytes = ByteString.newOutput();
        try (OutputStream out = new GZIPOutputStream(bytes)) {
            receipt.writeTo(out);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
        return bytes.toByteString();
    }

    public static boolean isCompressed(ByteString reply) {
        return reply.startsWith(GZIP_HEADER);
    }

    public static KeptReceipt parse(ByteString reply) {
        try (InputStream in = isCompressed(reply) ? new GZIPInputStream(reply.newInput()) : reply.newInput()) {
            return KeptReceipt.parseFrom(in);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }
}
