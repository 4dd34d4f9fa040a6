package io.tallyhouse.tests.random.model;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** The 32-bit Murmur3 hash with the seed 0. */
final class Murmur {
    private Murmur() {}

    static int hash(byte[] bytes) {
        ByteBuffer words = ByteBuffer.wrap(Arrays.copyOf(bytes, bytes.length + Integer.BYTES))
                .order(ByteOrder.LITTLE_ENDIAN);
        int hash = 0;
        for (int word = 0; word < bytes.length / Integer.BYTES; word++) {
            hash = Integer.rotateLeft(hash ^ scramble(words.getInt()), 13) * 5 + 0xe6546b64;
        }
        hash ^= scramble(words.getInt()) ^ bytes.length;
        hash = (hash ^ hash >>> 16) * 0x85ebca6b;
        hash = (hash ^ hash >>> 13) * 0xc2b2ae35;
        return hash ^ hash >>> 16;
    }

    private static int scramble(int word) {
        return Integer.rotateLeft(word * 0xcc9e2d51, 15) * 0x1b873593;
    }
}
