package io.tallyhouse.data.thrift;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import java.util.Arrays;

/**
 * Decodes structs into one array of numbers, by the rules of Parquet's generated code, and copies no string. One small
 * loop serves every struct, which matters since a request mostly finds its code out of the processor's caches. See
 * journal/design/footer-pass.md.
 *
 * <p>A struct is a bit for each field that it has, and then their values by id. A union has room for one value. A list is
 * its length, its range in the input, and its elements. The value of a string is its range, and that of a struct or a list
 * is its place here.
 */
public final class Tape {
    static final int LIST_HEADER = 2;

    /** It grows by pages, so that no byte of input ever takes more than four cells. */
    private static final int PAGE_BITS = 7;

    private static final int PAGE_CELLS = 1 << PAGE_BITS;
    private static final int USUAL_PAGES = 8;

    private final Wire wire;
    private long[][] pages = new long[USUAL_PAGES][];
    private int pageCount;
    private int used;

    public Tape(byte[] bytes, int from, int to) {
        wire = new Wire(bytes);
        wire.moveTo(from, to);
    }

    /** For a caller that walks an outer struct itself, to keep only a piece at a time. */
    public Wire wire() {
        return wire;
    }

    /** Goes on with another range of the same bytes. */
    public void moveTo(int from, int to) {
        wire.moveTo(from, to);
    }

    public ThriftStruct nextStruct(Shape shape) {
        return new ThriftStruct(this, readStruct(shape));
    }

    /** Refuses a list of more than {@code most}. */
    public Elements nextList(Shape element, int most) {
        return new Elements(this, readList(element, most));
    }

    /** Frees this struct and all that was read since. */
    public void release(ThriftStruct struct) {
        used = struct.place();
    }

    long cell(int place) {
        return pages[place >>> PAGE_BITS][place & (PAGE_CELLS - 1)];
    }

    byte[] bytes() {
        return wire.bytes;
    }

    static int startOf(long range) {
        return (int) (range >>> Integer.SIZE);
    }

    static int endOf(long range) {
        return (int) range;
    }

    private int readStruct(Shape shape) {
        int place = take(shape.isUnion ? 2 : shape.parts.length);
        long present = 0;
        int id = 0;
        for (int type = wire.nextField(id); type != Wire.STOP; type = wire.nextField(id)) {
            id = wire.fieldId();
            Shape field = id > 0 && id < shape.parts.length ? shape.parts[id] : null;
            if (field == null || field.wireType != (type == Wire.FALSE ? Wire.TRUE : type)) {
                wire.expect(false);
                wire.skip(type, Integer.MAX_VALUE);
            } else {
                long value = readValue(field);
                set(place + (shape.isUnion ? 1 : id), value);
                present = field.admits(value) ? present | 1L << id : present & ~(1L << id);
            }
            if (shape.isUnion) {
                // Generated code takes the next header for the union's end, whatever it says.
                wire.expect(wire.nextField(id) == Wire.STOP);
                set(place, present);
                return place;
            }
        }
        Wire.require(!shape.isUnion && (present & shape.required) == shape.required);
        set(place, present);
        return place;
    }

    private int readList(Shape element, int most) {
        int start = wire.position();
        int size = wire.nextList();
        Wire.require(size <= Math.min(most, wire.remaining()));
        wire.expect(wire.elementType() == element.wireType);
        int place = take(LIST_HEADER + size);
        int kept = 0;
        for (int left = size; left > 0; left--) {
            long value = readValue(element);
            set(place + LIST_HEADER + kept, value);
            kept += element.admits(value) ? 1 : 0;
        }
        set(place, kept);
        set(place + 1, rangeFrom(start));
        return place;
    }

    private long readValue(Shape shape) {
        return switch (shape.wireType) {
            case Wire.I32 -> {
                int number = wire.nextInt();
                wire.expect(shape.admits(number));
                yield number;
            }
            case Wire.I64 -> wire.nextLong();
            case Wire.BINARY -> {
                int length = wire.nextBinary();
                int start = wire.position() - length;
                wire.expect(!shape.isText || Utf8.isWellFormed(wire.bytes, start, length));
                yield rangeFrom(start);
            }
            case Wire.STRUCT -> readStruct(shape);
            case Wire.LIST -> readList(requireNonNull(shape.parts[0]), Integer.MAX_VALUE);
            default -> readRareValue(shape);
        };
    }

    private long readRareValue(Shape shape) {
        return switch (shape.wireType) {
            case Wire.TRUE -> wire.nextTruth();
            case Wire.I16 -> {
                int number = wire.nextInt();
                wire.expect(number == (short) number);
                yield (short) number;
            }
            case Wire.DOUBLE -> {
                long bits = wire.nextDoubleBits();
                wire.expect(bits == Double.doubleToLongBits(Double.longBitsToDouble(bits)));
                yield bits;
            }
            default -> wire.nextByte();
        };
    }

    private long rangeFrom(int start) {
        return (long) start << Integer.SIZE | wire.position();
    }

    private void set(int place, long value) {
        pages[place >>> PAGE_BITS][place & (PAGE_CELLS - 1)] = value;
    }

    private int take(int count) {
        int place = used;
        used += count;
        while (used > pageCount << PAGE_BITS) {
            pages = pageCount < pages.length ? pages : Arrays.copyOf(pages, 2 * pageCount);
            pages[pageCount++] = new long[PAGE_CELLS];
        }
        return place;
    }
}
