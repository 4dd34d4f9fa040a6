package io.tallyhouse.query.engine.direct;

/** The statement is one for the queue, and trying it again soon would only waste the same time. */
final class NotShort extends RuntimeException {
    private static final long serialVersionUID = 1;

    NotShort(String reason) {
        super(reason, null, false, false);
    }
}
