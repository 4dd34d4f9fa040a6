package io.tallyhouse.backup;

import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Runs blocking work on a few threads, taking items only as there is room for them. */
public final class SideBySide {
    private SideBySide() {}

    /** The first failure ends the rest. */
    public static <T> void forEach(Stream<T> items, int limit, Consumer<T> work) {
        items.gather(Gatherers.mapConcurrent(limit, item -> {
                    work.accept(item);
                    return true;
                }))
                .forEach(_ -> {});
    }
}
