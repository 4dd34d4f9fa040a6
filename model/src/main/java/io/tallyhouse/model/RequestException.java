package io.tallyhouse.model;

import org.jspecify.annotations.Nullable;

/** A failure whose message is fit to show to the caller. It has no stack trace, so refusing stays cheap. */
public final class RequestException extends RuntimeException {
    private final Failure failure;

    RequestException(Failure failure, String message, @Nullable Throwable cause) {
        super(message, cause, false, false);
        this.failure = failure;
    }

    public Failure failure() {
        return failure;
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }
}
