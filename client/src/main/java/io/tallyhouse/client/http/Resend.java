package io.tallyhouse.client.http;

import io.tallyhouse.model.Failure;

/** What may follow an attempt whose outcome is not known. */
public enum Resend {
    /** Reads, and writes that do no harm when they happen twice or unnoticed. */
    FREELY,
    /** The request carries a key, by which the server recognises one that it has applied. */
    WITH_KEY,
    /** A second attempt could undo what someone did after the first, such as creating a dropped name again. */
    NEVER;

    /** Whether this refusal also shows that no earlier attempt was applied. */
    public boolean isSettledBy(Failure refusal) {
        return switch (this) {
            case FREELY -> true;
            // The server says these only after looking for the key. It may say the others without, or once it has
            // forgotten the key.
            case WITH_KEY -> refusal.httpStatus() == 400 || refusal.httpStatus() == 409;
            case NEVER -> false;
        };
    }
}
