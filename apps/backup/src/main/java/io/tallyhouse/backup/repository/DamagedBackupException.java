package io.tallyhouse.backup.repository;

/** A file that a backup needs is missing, or does not hold what was written to it. The message names the file. */
public final class DamagedBackupException extends RuntimeException {
    private static final long serialVersionUID = 1;

    DamagedBackupException(String message) {
        super(message);
    }
}
