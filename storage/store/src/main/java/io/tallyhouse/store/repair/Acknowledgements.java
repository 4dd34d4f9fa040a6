package io.tallyhouse.store.repair;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** How far each partner has followed this node's feed. A tombstone that all of them have passed can go. */
public final class Acknowledgements {
    private final Supplier<Set<String>> partners;
    private final Map<String, Long> cursors = new HashMap<>();
    private final Map<String, Long> fences = new HashMap<>();

    public Acknowledgements(Supplier<Set<String>> partners) {
        this.partners = partners;
    }

    /** Takes a cursor that a partner reported when its own feed ended at {@code head}. */
    public synchronized void record(String partner, long cursor, long head) {
        if (head > fences.getOrDefault(partner, 0L)) {
            cursors.put(partner, cursor);
        }
    }

    /** The partner may have lost writes, so nothing that it said before {@code fence} counts. */
    public synchronized void revoke(String partner, long fence) {
        cursors.remove(partner);
        fences.merge(partner, fence, Math::max);
    }

    /** By partner, the last fence that it has raised here. */
    public synchronized Map<String, Long> fences() {
        return Map.copyOf(fences);
    }

    public synchronized long of(String partner) {
        return cursors.getOrDefault(partner, 0L);
    }

    synchronized long ofAll() {
        return partners.get().stream().mapToLong(this::of).min().orElse(Long.MAX_VALUE);
    }
}
