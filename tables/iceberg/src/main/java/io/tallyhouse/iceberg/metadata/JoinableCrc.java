package io.tallyhouse.iceberg.metadata;

import java.util.stream.IntStream;

/**
 * The CRC-32 of a piece, from which that of a whole follows without reading the piece again. The JDK has no call for that.
 * A CRC is a polynomial, with the constant term in its highest bit.
 *
 * @param shift x to the power of the piece's length in bits
 */
record JoinableCrc(int value, int shift) {
    private static final int MODULUS = 0xEDB88320;
    private static final int ONE = 1 << 31;

    /** The shifts of 1, 2, 4 and more bytes. */
    private static final int[] SHIFTS = IntStream.iterate(ONE >>> Byte.SIZE, power -> multiply(power, power))
            .limit(Integer.SIZE)
            .toArray();

    static JoinableCrc of(int value, int length) {
        int shift = ONE;
        for (int rest = length; rest != 0; rest &= rest - 1) {
            shift = multiply(shift, SHIFTS[Integer.numberOfTrailingZeros(rest)]);
        }
        return new JoinableCrc(value, shift);
    }

    /** The CRC of some bytes followed by this piece. */
    int after(int crcOfEarlier) {
        return multiply(crcOfEarlier, shift) ^ value;
    }

    private static int multiply(int left, int right) {
        int product = 0;
        int term = right;
        for (int rest = left; rest != 0; rest <<= 1) {
            product ^= term & (rest >> 31);
            term = (term >>> 1) ^ (MODULUS & -(term & 1));
        }
        return product;
    }
}
