package io.tallyhouse.node.client;

import io.tallyhouse.model.RequestException;

/** What a script can tell from a failed command. Picocli keeps 2 for wrong arguments. */
public final class ExitCodes {
    static final int FAILED = 1;
    static final int CONFLICT = 3;
    static final int UNAVAILABLE = 4;
    static final int UNKNOWN = 5;

    private ExitCodes() {}

    public static int of(Throwable problem) {
        if (!(problem instanceof RequestException request)) {
            return FAILED;
        }
        return switch (request.failure()) {
            case CONFLICT -> CONFLICT;
            case UNAVAILABLE -> UNAVAILABLE;
            case UNKNOWN -> UNKNOWN;
            default -> FAILED;
        };
    }
}
