package io.tallyhouse.postgres.session;

import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A client cancels a statement through a second connection, with the random key that its first was given. */
public final class CancelKeys {
    private final SecureRandom random = new SecureRandom();
    private final Map<Long, Runnable> byKey = new ConcurrentHashMap<>();

    /** The key's first half stands for a process id, and so is positive. */
    long register(Runnable cancel) {
        long key = random.nextLong(1L << Integer.SIZE, Long.MAX_VALUE);
        return byKey.putIfAbsent(key, cancel) == null ? key : register(cancel);
    }

    void forget(long key) {
        byKey.remove(key);
    }

    void cancel(long key) {
        byKey.getOrDefault(key, () -> {}).run();
    }
}
