package io.tallyhouse.cli;

import io.tallyhouse.model.RequestException;

/** What a script can tell from a failed command. Picocli keeps 2 for wrong arguments. */
public final class ExitCodes {
    public static final int FAILED = 1;
    static final int CONFLICT = 3;
    static final int UNAVAILABLE = 4;
    static final int UNKNOWN = 5;
    static final int UNFINISHED = 6;

    private ExitCodes() {}

    public static int of(Throwable problem) {
        if (problem instanceof UnfinishedException) {
            // The codes that invite another run would be false now. A refusal or a doubt is still one.
            return problem.getCause() instanceof RequestException cause && (of(cause) == FAILED || of(cause) == UNKNOWN)
                    ? of(cause)
                    : UNFINISHED;
        }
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
