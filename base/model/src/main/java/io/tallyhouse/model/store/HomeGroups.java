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
 * The placement groups of which one node is the first holder. A small upload through a holder saves a round trip, and
 * uploads through the same one share messages. It is only a hint, since any node takes any key.
 */
public final class HomeGroups {
    /** Carries them in the reply to an upload that reached a node other than its key's home. */
    public static final String HEADER = "Tallyhouse-Home-Groups";

    public static final HomeGroups ALL = of(1, _ -> true);

    private static final BaseEncoding BITS = BaseEncoding.base64Url().omitPadding();

    private final int count;
    private final BitSet home;

    private HomeGroups(int count, BitSet home) {
        this.count = count;
        this.home = home;
    }

    public static HomeGroups of(int count, IntPredicate isHome) {
        BitSet home = new BitSet();
        IntStream.range(0, count).filter(isHome).forEach(home::set);
        return new HomeGroups(count, home);
    }

    /** Empty unless the text is of the form that {@link #text} gives. */
    public static Optional<HomeGroups> parse(String text) {
        int colon = text.indexOf(':');
        Integer count = Ints.tryParse(text.substring(0, Math.max(colon, 0)));
        String bits = text.substring(colon + 1);
        return count == null || count < 1 || !BITS.canDecode(bits)
                ? Optional.empty()
                : Optional.of(new HomeGroups(count, BitSet.valueOf(BITS.decode(bits))));
    }

    /** Stored objects depend on it, so it never changes. */
    public static int hashOf(String key) {
        return Hashing.murmur3_32_fixed().hashString(key, UTF_8).asInt();
    }

    public static int groupOf(int keyHash, int count) {
        return Math.floorMod(keyHash, count);
    }

    public boolean has(String key) {
        return has(hashOf(key));
    }

    public boolean has(int keyHash) {
        return home.get(groupOf(keyHash, count));
    }

    public boolean isEmpty() {
        return home.isEmpty();
    }

    public String text() {
        return count + ":" + BITS.encode(home.toByteArray());
    }
}
