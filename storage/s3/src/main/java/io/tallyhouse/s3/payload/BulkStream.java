package io.tallyhouse.s3.payload;

import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;

/** An input stream that only has to read arrays. It fails with an {@code S3Exception}, which the store passes on. */
public abstract class BulkStream extends InputStream {
    /** Reads at least one of the {@code length} bytes, or returns -1. */
    public abstract int readSome(byte[] target, int offset, int length) throws IOException;

    @Override
    public final int read(byte[] target, int offset, int length) throws IOException {
        Objects.checkFromIndexSize(offset, length, target.length);
        return length == 0 ? 0 : readSome(target, offset, length);
    }

    @Override
    public final int read() throws IOException {
        byte[] one = new byte[1];
        return readSome(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }
}
