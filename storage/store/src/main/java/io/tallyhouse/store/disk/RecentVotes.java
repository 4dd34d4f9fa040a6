package io.tallyhouse.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.tallyhouse.model.store.HomeGroups;
import io.tallyhouse.store.format.Fingerprints;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntPredicate;

/**
 * The fingerprints of this disk's latest synced votes. Partners nearly always have each other's votes, and these show that
 * without reading the feed or any row. They are never stored, and whatever they cannot tell is left to the feed. Only the
 * writer's thread changes them. See journal/design/store-costs.md.
 */
public final class RecentVotes {
    /** Two stretches are kept, which is some seconds of a busy node's votes. */
    private static final int STRETCH_VOTES = 1 << 16;

    /** @param keyHash by which the key is placed */
    record Cast(long sequence, int keyHash, long fingerprint) {
        /** The ballot keys the hash, so a tenant cannot prepare keys that collide. No fingerprint is zero. */
        static Cast of(String key, long ballot, long sequence) {
            long hash =
                    Hashing.sipHash24(ballot, 0).hashBytes(key.getBytes(UTF_8)).asLong();
            return new Cast(sequence, HomeGroups.hashOf(key), hash | 1);
        }
    }

    /** Every vote after one place in the feed, in order. */
    private static final class Stretch {
        final long after;
        final long[] sequences;
        final int[] keyHashes;
        final long[] fingerprints;
        /** A hash table with linear probing, at most half full. */
        final AtomicLongArray slots;

        volatile int size;

        Stretch(long after, int room) {
            this.after = after;
            sequences = new long[room];
            keyHashes = new int[room];
            fingerprints = new long[room];
            slots = new AtomicLongArray(2 * room);
        }

        void add(Cast vote) {
            int place = size;
            sequences[place] = vote.sequence();
            keyHashes[place] = vote.keyHash();
            fingerprints[place] = vote.fingerprint();
            slots.lazySet(slotOf(vote.fingerprint()), vote.fingerprint());
            size = place + 1;
        }

        boolean has(long fingerprint) {
            return slots.get(slotOf(fingerprint)) == fingerprint;
        }

        /** How many of its votes are at this place in the feed or before. */
        int countThrough(long sequence) {
            int found = Arrays.binarySearch(sequences, 0, size, sequence);
            return found < 0 ? ~found : found + 1;
        }

        private int slotOf(long fingerprint) {
            for (int probe = (int) (fingerprint >>> Integer.SIZE); ; probe++) {
                int slot = probe & (slots.length() - 1);
                long taken = slots.get(slot);
                if (taken == 0 || taken == fingerprint) {
                    return slot;
                }
            }
        }
    }

    private final int stretchVotes;
    /** Oldest first. */
    private volatile List<Stretch> stretches = List.of();

    RecentVotes() {
        this(STRETCH_VOTES);
    }

    /** @param stretchVotes a power of two */
    RecentVotes(int stretchVotes) {
        this.stretchVotes = stretchVotes;
    }

    /** True only if this disk has that vote, or a later one, or has purged a later tombstone. */
    public boolean has(long fingerprint) {
        List<Stretch> kept = stretches;
        return !kept.isEmpty()
                && (kept.getLast().has(fingerprint) || kept.getFirst().has(fingerprint));
    }

    /**
     * Those of a part of the feed that ends no later than the state which was read before this call, including votes that
     * later ones have replaced. Empty if some may have been forgotten.
     */
    public Optional<Fingerprints> between(long after, long through, IntPredicate wantedKeyHash) {
        List<Stretch> kept = stretches;
        if (kept.isEmpty() || kept.getFirst().after > after) {
            return Optional.empty();
        }
        Fingerprints.Builder found = Fingerprints.newBuilder();
        for (Stretch stretch : kept) {
            for (int place = stretch.countThrough(after), end = stretch.countThrough(through); place < end; place++) {
                if (wantedKeyHash.test(stretch.keyHashes[place])) {
                    found.addHashes(stretch.fingerprints[place]).addSequences(stretch.sequences[place]);
                }
            }
        }
        return Optional.of(found.build());
    }

    /** Call with each batch's votes once they are synced, and before its state shows. The feed ended at {@code after}. */
    void add(long after, List<Cast> votes) {
        if (stretches.isEmpty()) {
            stretches = List.of(new Stretch(after, stretchVotes));
        }
        for (Cast vote : votes) {
            Stretch last = stretches.getLast();
            if (last.size == stretchVotes) {
                stretches = List.of(last, new Stretch(last.sequences[stretchVotes - 1], stretchVotes));
            }
            stretches.getLast().add(vote);
        }
    }

    /** For when the disk has given up a vote. */
    void clear() {
        stretches = List.of();
    }
}
