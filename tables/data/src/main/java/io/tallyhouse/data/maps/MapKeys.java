package io.tallyhouse.data.maps;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.StructLike;
import org.jspecify.annotations.Nullable;

/** The keys of one map so far. Readers disagree on the value of a key that repeats. */
public final class MapKeys {
    /** As text, since other keys whose hashes collide would be compared one by one, and strings are kept in order. */
    private final Set<String> seen = new HashSet<>();

    public static boolean repeatIn(Map<?, ?> entries) {
        return entries.size() > 1 && !entries.keySet().stream().allMatch(new MapKeys()::add);
    }

    /** False if the key is there already. */
    public boolean add(@Nullable Object key) {
        return seen.add(text(key));
    }

    private static String text(@Nullable Object value) {
        return switch (value) {
            case null -> "";
            // Adding zero turns -0.0 into 0.0, which SQL takes for the same key.
            case Double number -> "=" + (number + 0.0);
            case Float number -> "=" + (number + 0.0f);
            case ByteBuffer bytes -> "=" + ISO_8859_1.decode(bytes.duplicate());
            case StructLike struct ->
                joined(IntStream.range(0, struct.size()).mapToObj(at -> text(struct.get(at, Object.class))));
            case Collection<?> list -> joined(list.stream().map(MapKeys::text));
            case Map<?, ?> map -> joined(Stream.of(text(map.keySet()), text(map.values())));
            default -> "=" + value;
        };
    }

    private static String joined(Stream<String> parts) {
        return parts.map(part -> part.length() + ":" + part).collect(joining("", "(", ")"));
    }
}
