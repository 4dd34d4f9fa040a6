package io.tallyhouse.query.engine;

/** A cascade has failed for good after it dropped something. Its cause alone would say that it changed nothing. */
public final class PartlyDone extends RuntimeException {
    private static final long serialVersionUID = 1;

    public PartlyDone(RuntimeException cause) {
        super(cause.getMessage() + "; what the statement had already dropped is gone", cause);
    }
}
