package io.tallyhouse.model;

import com.google.common.base.Ascii;
import org.jspecify.annotations.Nullable;

/** A failure whose message is fit to show to the caller. It has no stack trace, so refusing stays cheap. */
public final class RequestException extends RuntimeException {
    private static final int MAX_KEPT_CHARS = 1000;

    private final Failure failure;

    RequestException(Failure failure, String message, @Nullable Throwable cause) {
        super(message, cause, false, false);
        this.failure = failure;
    }

    public Failure failure() {
        return failure;
    }

    /** This refusal as it is kept for other copies of its request. Its cause may be gone by the time that one comes. */
    public RequestException asRepeated() {
        String advice =
                " (this request was refused before, and stays refused under its key; to try again, use a new key)";
        return getMessage().endsWith(advice)
                ? this
                : failure.because(Ascii.truncate(getMessage(), MAX_KEPT_CHARS, "...") + advice);
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }
}
