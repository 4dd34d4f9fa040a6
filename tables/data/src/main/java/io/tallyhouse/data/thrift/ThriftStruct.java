package io.tallyhouse.data.thrift;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TEnum;
import shaded.parquet.org.apache.thrift.TFieldIdEnum;

/** A struct or a union on a {@link Tape}. Its fields are named by the generated classes' {@code _Fields}. */
public record ThriftStruct(Tape tape, int place) {
    public boolean has(TFieldIdEnum field) {
        return (tape.cell(place) >>> field.getThriftFieldId() & 1) != 0;
    }

    /** Zero if it is absent. */
    public long number(TFieldIdEnum field) {
        return has(field) ? tape.cell(place + field.getThriftFieldId()) : 0;
    }

    public boolean is(TFieldIdEnum field, TEnum constant) {
        return has(field) && number(field) == constant.getValue();
    }

    public @Nullable ThriftStruct struct(TFieldIdEnum field) {
        return has(field) ? new ThriftStruct(tape, (int) number(field)) : null;
    }

    /** Throws if it is absent. */
    public ThriftStruct required(TFieldIdEnum field) {
        Wire.require(has(field));
        return new ThriftStruct(tape, (int) number(field));
    }

    /** The struct in a union, if it is this one. */
    public @Nullable ThriftStruct variant(TFieldIdEnum field) {
        return has(field) ? new ThriftStruct(tape, (int) tape.cell(place + 1)) : null;
    }

    /** Empty if it is absent. */
    public Elements list(TFieldIdEnum field) {
        return new Elements(tape, has(field) ? (int) number(field) : Elements.ABSENT);
    }

    /** Empty if it is absent. */
    public String text(TFieldIdEnum field) {
        return new String(bytes(), start(field), length(field), UTF_8);
    }

    /** It shares the input's bytes. */
    public @Nullable ByteString binary(TFieldIdEnum field) {
        return has(field) ? UnsafeByteOperations.unsafeWrap(bytes(), start(field), length(field)) : null;
    }

    /** It shares the input's bytes. */
    public @Nullable ByteBuffer buffer(TFieldIdEnum field) {
        return has(field) ? ByteBuffer.wrap(bytes(), start(field), length(field)) : null;
    }

    /** The whole input. */
    public byte[] bytes() {
        return tape.bytes();
    }

    /** Where a string begins in {@link #bytes}. */
    public int start(TFieldIdEnum field) {
        return Tape.startOf(number(field));
    }

    /** Of a string, in bytes. */
    public int length(TFieldIdEnum field) {
        long range = number(field);
        return Tape.endOf(range) - Tape.startOf(range);
    }
}
