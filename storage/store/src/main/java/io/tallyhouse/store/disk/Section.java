package io.tallyhouse.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** The parts of the index. Each key starts with its section's byte; numbers are big-endian and never negative. */
public enum Section {
    /** Claim and write id: the key whose row names that copy in the bucket. */
    CLAIMS('b'),
    /** The one {@code Checkpoint}. */
    CHECKPOINT('c'),
    /** The one {@code DiskState}. */
    STATE('d'),
    /** Sequence number: a {@code FeedEntry}, one for each row. */
    FEED('f'),
    /** The one {@code Tenures}. */
    GROUPS('g'),
    /** Number: nothing. What {@link CheckpointChain} keeps, to show that the database has every checkpoint. */
    LINKS('k'),
    /** File number: nothing. A file that no row names, because it is being uploaded or is yet to be deleted. */
    LOOSE_FILES('l'),
    /** Time of the write, and key: the key of a large object that is not in the bucket. */
    OUTGOING('o'),
    /** Pack number and offset: the key whose bytes lie there. */
    PACKED('p'),
    /** Claim and write id: the key of an object that is in the bucket, and still has bytes here. */
    FREEABLE('q'),
    /** Key: its {@code Row}. */
    ROWS('r'),
    /** The one empty row, there from when a gap is found until the other sections agree with the rows again. */
    SUSPECT('s'),
    /** Sequence number: the {@code FeedEntry} of a tombstone. */
    TOMBSTONES('t'),
    /** Pack number: how many of its bytes rows name. */
    PACK_USE('u'),
    /** Time and key: the key, whose bytes have been missing or damaged since then. */
    WANTED('w'),
    /** Claim and write id: the key whose row named that copy in the bucket until a later vote. */
    DROPPED_CLAIMS('x');

    /** Tags are letters. */
    static final int TAGS = 26;

    private final byte tag;

    Section(char tag) {
        this.tag = (byte) tag;
    }

    public byte[] key(long... numbers) {
        return begin(numbers, 0).array();
    }

    public byte[] key(String text, long... numbersBefore) {
        byte[] bytes = text.getBytes(UTF_8);
        return begin(numbersBefore, bytes.length).put(bytes).array();
    }

    private ByteBuffer begin(long[] numbers, int moreBytes) {
        ByteBuffer key =
                ByteBuffer.allocate(1 + numbers.length * Long.BYTES + moreBytes).put(tag);
        for (long number : numbers) {
            key.putLong(number);
        }
        return key;
    }

    /** Above every key of the section. */
    public byte[] end() {
        return new byte[] {(byte) (tag + 1)};
    }

    boolean has(byte[] key) {
        return key[0] == tag;
    }

    static int indexOf(byte[] key) {
        return key[0] - 'a';
    }

    /** Such a key is new when it is put, so a delete that meets its put cancels it. */
    static boolean isPutOnce(byte[] key) {
        return key[0] == FEED.tag || key[0] == TOMBSTONES.tag || key[0] == PACKED.tag;
    }

    /** The least key above {@code key}. */
    static byte[] after(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    static long firstNumber(byte[] key) {
        return ByteBuffer.wrap(key).getLong(1);
    }
}
