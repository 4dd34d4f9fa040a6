package io.tallyhouse.data.thrift;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhouse.model.Failure;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TProtocol;

/** A list on a {@link Tape}. */
public record Elements(Tape tape, int place) {
    static final int ABSENT = -1;

    public int size() {
        return place == ABSENT ? 0 : (int) tape.cell(place);
    }

    public long number(int index) {
        return tape.cell(place + Tape.LIST_HEADER + Objects.checkIndex(index, size()));
    }

    public ThriftStruct struct(int index) {
        return new ThriftStruct(tape, (int) number(index));
    }

    public String text(int index) {
        long range = number(index);
        return new String(tape.bytes(), Tape.startOf(range), Tape.endOf(range) - Tape.startOf(range), UTF_8);
    }

    public boolean hasText(int index, byte[] text) {
        long range = number(index);
        return Arrays.equals(tape.bytes(), Tape.startOf(range), Tape.endOf(range), text, 0, text.length);
    }

    /** The list as the input has it. */
    public ByteBuffer encoded() {
        return wrap(tape.cell(place + 1));
    }

    /** It shares the input's bytes. */
    public ByteBuffer buffer(int index) {
        return wrap(number(index));
    }

    private ByteBuffer wrap(long range) {
        return ByteBuffer.wrap(tape.bytes(), Tape.startOf(range), Tape.endOf(range) - Tape.startOf(range));
    }

    /** A list of structs as Parquet's own objects, for code that runs seldom. */
    public <T extends TBase<?, ?>> List<T> decode(Supplier<T> empty) {
        ByteBuffer encoded = encoded();
        try {
            // The header may misname the elements' type, and Thrift would hold their size against so few bytes.
            TProtocol thrift = BoundedThrift.of(encoded.limit(encoded.capacity()));
            List<T> structs = new ArrayList<>(size());
            for (int left = thrift.readListBegin().size; left > 0; left--) {
                T struct = empty.get();
                struct.read(thrift);
                structs.add(struct);
            }
            return structs;
        } catch (TException | StackOverflowError tooDeep) {
            // Generated code takes more of the stack to skip unknown fields.
            throw Failure.INVALID.because("the Parquet file is damaged: its footer cannot be decoded");
        }
    }
}
