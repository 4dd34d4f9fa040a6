package io.tallyhouse.s3.payload;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.Checksum;

/** The CRC-64 of the NVM Express specification, which pyarrow sends and the JDK lacks. It takes 8 bytes a step. */
final class Crc64Nvme implements Checksum {
    private static final long REFLECTED_POLYNOMIAL = 0x9A6C9329AC4BC9B5L;
    /** Entry {@code 256 * n + b} is the effect of the byte {@code b} followed by {@code n} zero bytes. */
    private static final long[] EFFECTS = effects();

    private long state = -1;

    private static long[] effects() {
        long[] effects = new long[Long.BYTES * 256];
        for (int index = 0; index < effects.length; index++) {
            long effect = index < 256 ? index : effects[index - 256];
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                effect = (effect >>> 1) ^ (-(effect & 1) & REFLECTED_POLYNOMIAL);
            }
            effects[index] = effect;
        }
        return effects;
    }

    @Override
    public void update(int value) {
        state = (state >>> 8) ^ EFFECTS[(int) (state ^ value) & 0xFF];
    }

    @Override
    public void update(byte[] bytes, int offset, int length) {
        ByteBuffer input = ByteBuffer.wrap(bytes, offset, length).order(ByteOrder.LITTLE_ENDIAN);
        while (input.remaining() >= Long.BYTES) {
            long word = state ^ input.getLong();
            long next = 0;
            for (int place = 0; place < Long.BYTES; place++) {
                next ^= EFFECTS[256 * (7 - place) + ((int) (word >>> (8 * place)) & 0xFF)];
            }
            state = next;
        }
        while (input.hasRemaining()) {
            update(input.get());
        }
    }

    @Override
    public long getValue() {
        return ~state;
    }

    @Override
    public void reset() {
        state = -1;
    }
}
