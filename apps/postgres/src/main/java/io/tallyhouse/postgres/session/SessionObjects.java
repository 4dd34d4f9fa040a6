package io.tallyhouse.postgres.session;

import io.tallyhouse.postgres.wire.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/** A connection's prepared statements, or its portals, by name. Each counts against its tenant's memory. */
final class SessionObjects<T> {
    private record Held<T>(T object, PortMemory.Reservation reservation) {}

    private static final int OVERHEAD_BYTES = 512;

    private final Map<String, Held<T>> byName = new HashMap<>();
    private final String kind;
    private final SqlState missing;
    private final SqlState duplicate;
    private final LongFunction<PortMemory.Reservation> memory;
    private final Consumer<T> onClose;

    SessionObjects(
            String kind,
            SqlState missing,
            SqlState duplicate,
            LongFunction<PortMemory.Reservation> memory,
            Consumer<T> onClose) {
        this.kind = kind;
        this.missing = missing;
        this.duplicate = duplicate;
        this.memory = memory;
        this.onClose = onClose;
    }

    /** Only the unnamed one can be replaced. */
    void put(String name, T object, long bytes) {
        if (name.isEmpty()) {
            close(name);
        } else if (byName.containsKey(name)) {
            throw duplicate.because("the %s \"%s\" exists already".formatted(kind, name));
        }
        byName.put(name, new Held<>(object, memory.apply(bytes + 2L * name.length() + OVERHEAD_BYTES)));
    }

    boolean isEmpty() {
        return byName.isEmpty();
    }

    T get(String name) {
        Held<T> held = byName.get(name);
        if (held == null) {
            throw missing.because("there is no %s \"%s\"".formatted(kind, name));
        }
        return held.object();
    }

    void close(String name) {
        Held<T> held = byName.remove(name);
        if (held != null) {
            held.reservation().close();
            onClose.accept(held.object());
        }
    }

    void closeAll(Predicate<T> which) {
        byName.keySet().stream().filter(name -> which.test(get(name))).toList().forEach(this::close);
    }
}
