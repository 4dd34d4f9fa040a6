package io.tallyhouse.data.thrift;

import java.io.InputStream;
import java.nio.ByteBuffer;
import shaded.parquet.org.apache.thrift.TConfiguration;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.protocol.TProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/** Reads Parquet's metadata so that no length in it can claim more memory than there are bytes. */
public final class BoundedThrift {
    private BoundedThrift() {}

    /** Reading moves the buffer's position, and throws at its end. */
    public static TProtocol of(ByteBuffer bytes) throws TException {
        int size = bytes.remaining();
        // The protocol's limit covers strings. Only the transport's covers binary fields, and is otherwise 100 MB.
        TConfiguration limits = new TConfiguration(size, size, TConfiguration.DEFAULT_RECURSION_DEPTH);
        return new TCompactProtocol(
                new TIOStreamTransport(limits, new Unread(bytes)), size, Math.min(size, Wire.MAX_LIST_LENGTH));
    }

    /** Thrift reads a byte at a time, and the JDK's stream would take a lock for each. */
    private static final class Unread extends InputStream {
        private final ByteBuffer bytes;

        Unread(ByteBuffer bytes) {
            this.bytes = bytes;
        }

        @Override
        public int read() {
            return Byte.toUnsignedInt(bytes.get());
        }

        @Override
        public int read(byte[] target, int offset, int length) {
            if (length == 1) {
                target[offset] = bytes.get();
            } else {
                bytes.get(target, offset, length);
            }
            return length;
        }
    }
}
