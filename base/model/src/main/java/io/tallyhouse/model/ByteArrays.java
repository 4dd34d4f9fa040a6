package io.tallyhouse.model;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** Lends a string's arrays to a checksum. The JDK's would first copy the read-only buffers that a string gives. */
public final class ByteArrays {
    /** It must neither change nor keep the array. */
    @FunctionalInterface
    public interface Reader {
        void read(byte[] bytes, int offset, int length);
    }

    private ByteArrays() {}

    public static void forEachIn(ByteString bytes, Reader reader) {
        try {
            UnsafeByteOperations.unsafeWriteTo(bytes, new Lender(reader));
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
    }

    private static final class Lender extends ByteOutput {
        private final Reader reader;

        Lender(Reader reader) {
            this.reader = reader;
        }

        @Override
        public void write(byte value) {
            reader.read(new byte[] {value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            reader.read(bytes, offset, length);
        }

        @Override
        public void writeLazy(byte[] bytes, int offset, int length) {
            reader.read(bytes, offset, length);
        }

        @Override
        public void write(ByteBuffer buffer) {
            byte[] bytes = new byte[buffer.remaining()];
            buffer.get(bytes);
            reader.read(bytes, 0, bytes.length);
        }

        @Override
        public void writeLazy(ByteBuffer buffer) {
            write(buffer);
        }
    }
}
