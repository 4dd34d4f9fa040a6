package io.tallyhouse.catalog.protocol;

import io.tallyhouse.model.Failure;

/** The condition that a caller may put on dropping or replacing a table. */
public final class DropTerms {

    private DropTerms() {}

    public static void requireUnchanged(long snapshotId, long since) {
        if (snapshotId > since) {
            throw Failure.CONFLICT.because("the table has changed since snapshot " + since);
        }
    }
}
