package io.tallyhouse.catalog.machine.files;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Stored hashes of paths, which can say for sure only that a path is not among them. */
final class PathHashes {
    /** A directory's entry is three bytes of a hash, and one that names the path's block. */
    private static final int BLOCK_MASK = 0xFF;

    /** The golden ratio, which spreads names that differ only in a counter. */
    private static final int SPREAD = 0x9E3779B9;

    private PathHashes() {}

    /** A short list has two bytes for each path, in no order. */
    static ByteString listWith(ByteString list, List<String> paths) {
        ByteBuffer longer = ByteBuffer.allocate(list.size() + paths.size() * Character.BYTES);
        list.copyTo(longer);
        paths.forEach(path -> longer.putChar(shortHash(path)));
        return UnsafeByteOperations.unsafeWrap(longer.array());
    }

    static int listSize(ByteString list) {
        return list.size() / Character.BYTES;
    }

    static boolean listMayHold(ByteString list, String path) {
        char hash = shortHash(path);
        for (ByteBuffer hashes = list.asReadOnlyByteBuffer(); hashes.hasRemaining(); ) {
            if (hashes.getChar() == hash) {
                return true;
            }
        }
        return false;
    }

    /** A directory is sorted. This one has the given paths in place of those that the same blocks had. */
    static ByteString directoryWith(ByteString directory, Map<Integer, Set<String>> blocks) {
        IntBuffer old = directory.asReadOnlyByteBuffer().asIntBuffer();
        BitSet replaced = new BitSet();
        IntStream.Builder entries = IntStream.builder();
        blocks.keySet().forEach(replaced::set);
        IntStream.range(0, old.limit())
                .map(old::get)
                .filter(entry -> !replaced.get(entry & BLOCK_MASK))
                .forEach(entries);
        blocks.forEach((block, paths) -> paths.forEach(path -> entries.add((hash(path) & ~BLOCK_MASK) | block)));
        int[] sorted = entries.build().sorted().toArray();
        ByteBuffer encoded = ByteBuffer.allocate(sorted.length * Integer.BYTES);
        encoded.asIntBuffer().put(sorted);
        return UnsafeByteOperations.unsafeWrap(encoded.array());
    }

    /** The first block that has the path's hash and passes the test. */
    static OptionalInt findBlock(ByteString directory, String path, IntPredicate holdsIt) {
        IntBuffer entries = directory.asReadOnlyByteBuffer().asIntBuffer();
        int hash = hash(path) & ~BLOCK_MASK;
        // Hashes are spread evenly, so a walk from here misses the processor's cache once where a binary search would
        // six times.
        int at = (int) ((((long) hash - Integer.MIN_VALUE) * entries.limit()) >>> Integer.SIZE);
        while (at > 0 && entries.get(at - 1) >= hash) {
            at--;
        }
        for (; at < entries.limit() && entries.get(at) <= (hash | BLOCK_MASK); at++) {
            if (entries.get(at) >= hash && holdsIt.test(entries.get(at) & BLOCK_MASK)) {
                return OptionalInt.of(entries.get(at) & BLOCK_MASK);
            }
        }
        return OptionalInt.empty();
    }

    private static char shortHash(String path) {
        return (char) (hash(path) >>> Character.SIZE);
    }

    /** Java specifies a string's hash code, so every replica and release computes the same. */
    private static int hash(String path) {
        return path.hashCode() * SPREAD;
    }
}
