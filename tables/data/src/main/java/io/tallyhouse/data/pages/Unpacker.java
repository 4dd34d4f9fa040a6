package io.tallyhouse.data.pages;

import java.nio.ByteBuffer;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.PageHeader;

/** Turns stored pages into the bytes that Parquet's decoders read. It throws for a page that they must not see. */
public interface Unpacker {
    /** For a dictionary or a page of the first version, which are compressed whole. */
    BytesInput unpack(ColumnDescriptor column, CompressionCodec codec, PageHeader header, ByteBuffer body);

    /** For the values of a page of the second version, whose levels are never compressed. */
    BytesInput unpackValues(CompressionCodec codec, ByteBuffer values, int size);
}
