package io.tallyhouse.replication.log;

import java.io.IOException;
import java.nio.file.Path;

/** Reads of a segment keep failing. Its bytes may be whole, and a later start may get them. */
public final class UnreadableLogException extends IOException {
    private static final long serialVersionUID = 1;

    UnreadableLogException(Path segment, IOException cause) {
        super(segment + " cannot be read: " + cause.getMessage(), cause);
    }
}
