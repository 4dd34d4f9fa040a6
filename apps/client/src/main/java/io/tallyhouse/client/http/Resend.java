package io.tallyhouse.client.http;

import io.tallyhouse.model.Failure;

/** What may follow an attempt whose outcome is not known. */
public enum Resend {
    /** Reads, and writes that do no harm when they happen twice or unnoticed. */
    FREELY,
    /** A change that does no harm when it happens twice, but whose caller must not be told that it did not happen. */
    REPEATABLE,
    /** The request carries a key, by which the server recognises one that it has applied. */
    WITH_KEY,
    /** A second attempt could undo what someone did after the first, such as creating a dropped name again. */
    NEVER;

    /** Whether this refusal also shows that no earlier attempt was applied. */
    public boolean isSettledBy(Failure refusal) {
        return switch (this) {
            case FREELY -> true;
            case REPEATABLE -> refusal != Failure.UNAUTHENTICATED && refusal != Failure.FORBIDDEN;
            // The server may give the other refusals without looking for the key, or once it has forgotten it.
            case WITH_KEY -> refusal.settlesKey();
            case NEVER -> false;
        };
    }
}
