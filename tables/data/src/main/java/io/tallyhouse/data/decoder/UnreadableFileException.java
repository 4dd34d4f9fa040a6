package io.tallyhouse.data.decoder;

import com.google.common.base.Throwables;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.FileEntry;

/** A file whose rows cannot be copied faithfully. Trying again would fail again. */
public final class UnreadableFileException extends RuntimeException {
    private final transient FileEntry file;

    UnreadableFileException(FileEntry file, String reason) {
        super(reason, null, false, false);
        this.file = file;
    }

    /** Blames the file for a problem met while handling it, unless the store or the catalog was at fault. */
    static RuntimeException blame(FileEntry file, Throwable problem) {
        for (Throwable cause : Throwables.getCausalChain(problem)) {
            if (cause instanceof RequestException || cause instanceof UnreadableFileException) {
                return (RuntimeException) cause;
            }
        }
        return new UnreadableFileException(file, problem.toString());
    }

    public FileEntry file() {
        return file;
    }
}
