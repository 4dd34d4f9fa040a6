package io.tallyhouse.replication.platform;

import com.google.common.base.Throwables;

/** Stored bytes are wrong or missing, so trying again cannot help. */
public final class DamagedException extends RuntimeException {
    public DamagedException(String message) {
        super(message);
    }

    public DamagedException(String message, Throwable cause) {
        super(message, cause);
    }

    public static boolean caused(Throwable problem) {
        return Throwables.getCausalChain(problem).stream().anyMatch(DamagedException.class::isInstance);
    }
}
