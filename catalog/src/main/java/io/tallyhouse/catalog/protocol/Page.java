package io.tallyhouse.catalog.protocol;

import java.util.List;
import java.util.Optional;

/**
 * Part of a listing in name order. It may be short, even empty, and still not be the last.
 *
 * @param resumeAfter where the next page starts; empty on the last
 */
public record Page<T>(List<T> items, Optional<String> resumeAfter) {
    public static final int MAX_ITEMS = 1000;

    public Page {
        items = List.copyOf(items);
    }
}
