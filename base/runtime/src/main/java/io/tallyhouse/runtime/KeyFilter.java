package io.tallyhouse.runtime;

import com.google.common.hash.Hashing;
import java.util.List;

/**
 * A Bloom filter that keeps a key's four bits in one word, since it is seldom in the processor's cache. One thread at a
 * time adds. Bits are only ever set, so others may ask meanwhile about keys that they know to have been added.
 */
public final class KeyFilter {
    /** It then passes one absent key in 200. */
    private static final int MOST_KEYS_PER_WORD = 4;

    private static final int LEAST_WORDS = 8;

    private final long[] words;
    private int keys;

    /** It takes two bytes for each key that it has room for. */
    public KeyFilter(int room) {
        words = new long[LEAST_WORDS + room / MOST_KEYS_PER_WORD];
    }

    /** It has room for as many again. */
    public KeyFilter(List<byte[]> first) {
        this(2 * first.size());
        first.forEach(this::add);
    }

    public static long hash(byte[] key, int length) {
        return Hashing.farmHashFingerprint64().hashBytes(key, 0, length).asLong();
    }

    public void add(byte[] key) {
        long hash = hash(key, key.length);
        // A row that is only rewritten takes no room.
        keys += has(hash) ? 0 : 1;
        words[word(hash)] |= bits(hash);
    }

    public boolean mayHave(byte[] key) {
        return has(hash(key, key.length));
    }

    public boolean isFull() {
        return keys > MOST_KEYS_PER_WORD * words.length;
    }

    public long heapBytes() {
        return (long) Long.BYTES * words.length;
    }

    private boolean has(long hash) {
        return (words[word(hash)] & bits(hash)) == bits(hash);
    }

    private int word(long hash) {
        return (int) (((hash >>> Integer.SIZE) * words.length) >>> Integer.SIZE);
    }

    /** A shift takes only the low six bits of its distance. */
    private static long bits(long hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
    }
}
