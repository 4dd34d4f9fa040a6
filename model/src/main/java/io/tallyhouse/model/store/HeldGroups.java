package io.tallyhouse.model.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Ints;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The placement groups of which one node holds copies. A small upload through such a node saves a round trip. It is
 * only a hint, since any node takes any key.
 */
public final class HeldGroups {
    /** Carries them in the reply to an upload that reached a node which does not hold its key. */
    public static final String HEADER = "Tallyhouse-Held-Groups";

    public static final HeldGroups ALL = of(1, _ -> true);

    private static final BaseEncoding BITS = BaseEncoding.base64Url().omitPadding();

    private final int count;
    private final BitSet held;

    private HeldGroups(int count, BitSet held) {
        this.count = count;
        this.held = held;
    }

    public static HeldGroups of(int count, IntPredicate isHeld) {
        BitSet held = new BitSet();
        IntStream.range(0, count).filter(isHeld).forEach(held::set);
        return new HeldGroups(count, held);
    }

    /** Empty unless the text is of the form that {@link #text} gives. */
    public static Optional<HeldGroups> parse(String text) {
        int colon = text.indexOf(':');
        Integer count = Ints.tryParse(text.substring(0, Math.max(colon, 0)));
        String bits = text.substring(colon + 1);
        return count == null || count < 1 || !BITS.canDecode(bits)
                ? Optional.empty()
                : Optional.of(new HeldGroups(count, BitSet.valueOf(BITS.decode(bits))));
    }

    /** Stored objects depend on it, so it never changes. */
    public static int hashOf(String key) {
        return Hashing.murmur3_32_fixed().hashString(key, UTF_8).asInt();
    }

    public static int groupOf(int keyHash, int count) {
        return Math.floorMod(keyHash, count);
    }

    public boolean holds(String key) {
        return holds(hashOf(key));
    }

    public boolean holds(int keyHash) {
        return held.get(groupOf(keyHash, count));
    }

    public String text() {
        return count + ":" + BITS.encode(held.toByteArray());
    }
}
