package io.tallyhouse.data.parquet;

import java.nio.ByteBuffer;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TBaseHelper;
import shaded.parquet.org.apache.thrift.TConfiguration;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TTransport;
import shaded.parquet.org.apache.thrift.transport.TTransportException;

/** Lets Thrift decode an array in place. Parquet's own way reads a stream a byte at a time, and interns every string. */
final class ThriftBytes extends TTransport {
    private final byte[] bytes;
    private final int end;
    private int position;

    private ThriftBytes(ByteBuffer unread) {
        this.bytes = unread.array();
        this.position = unread.arrayOffset() + unread.position();
        this.end = position + unread.remaining();
    }

    /** Fills in the structure, and moves the buffer past it. */
    static <T extends TBase<?, ?>> T read(ByteBuffer unread, T structure) {
        ThriftBytes source = new ThriftBytes(unread);
        try {
            structure.read(new OwnArrays(source));
        } catch (TException problem) {
            throw new IllegalArgumentException(
                    "its " + structure.getClass().getSimpleName() + " cannot be decoded: " + problem.getMessage(),
                    problem);
        }
        unread.position(source.position - unread.arrayOffset());
        return structure;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws TTransportException {
        checkReadBytesAvailable(length);
        System.arraycopy(bytes, position, target, offset, length);
        position += length;
        return length;
    }

    @Override
    public void checkReadBytesAvailable(long length) throws TTransportException {
        if (length > end - position) {
            throw new TTransportException(TTransportException.END_OF_FILE, "it is cut short");
        }
    }

    @Override
    public byte[] getBuffer() {
        return bytes;
    }

    @Override
    public int getBufferPosition() {
        return position;
    }

    @Override
    public int getBytesRemainingInBuffer() {
        return end - position;
    }

    @Override
    public void consumeBuffer(int length) {
        position += length;
    }

    @Override
    public TConfiguration getConfiguration() {
        return TConfiguration.DEFAULT;
    }

    @Override
    public void write(byte[] source, int offset, int length) {
        throw new UnsupportedOperationException("it is only read");
    }

    @Override
    public boolean isOpen() {
        return true;
    }

    @Override
    public void open() {}

    @Override
    public void close() {}

    @Override
    public void updateKnownMessageSize(long size) {}

    /** Parquet takes a bound to be the whole array behind its buffer, so it must not be a view of the footer. */
    private static final class OwnArrays extends TCompactProtocol {
        OwnArrays(TTransport source) {
            super(source);
        }

        @Override
        public ByteBuffer readBinary() throws TException {
            return TBaseHelper.copyBinary(super.readBinary());
        }
    }
}
