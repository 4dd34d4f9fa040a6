package io.tallyhouse.s3.payload;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/** Remembers the last bytes that were read, where a Parquet file has its footer. */
public final class TailStream extends InputStream {
    private static final int KEPT_BYTES = 32 << 10;

    private final InputStream source;
    private final byte[] kept = new byte[2 * KEPT_BYTES];
    private int end;

    public TailStream(InputStream source) {
        this.source = source;
    }

    public byte[] tail() {
        return Arrays.copyOf(kept, end);
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        int count = source.read(target, offset, length);
        int copied = Math.clamp(count, 0, KEPT_BYTES);
        if (end + copied > kept.length || count > copied) {
            int staying = Math.min(end, KEPT_BYTES - copied);
            System.arraycopy(kept, end - staying, kept, 0, staying);
            end = staying;
        }
        if (copied > 0) {
            System.arraycopy(target, offset + count - copied, kept, end, copied);
            end += copied;
        }
        return count;
    }
}
