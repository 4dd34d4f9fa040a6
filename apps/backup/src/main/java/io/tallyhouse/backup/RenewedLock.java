package io.tallyhouse.backup;

import io.tallyhouse.backup.repository.Repository;
import io.tallyhouse.backup.repository.RepositoryLock;

/** A lock on a place of backups that is kept up until this is closed. */
public final class RenewedLock implements AutoCloseable {
    private final RepositoryLock lock;
    private final Renewal renewal;

    public RenewedLock(Repository repository, RepositoryLock.Purpose purpose, CopyProgress progress) {
        lock = repository.lock(purpose);
        if (!lock.isHeld()) {
            progress.say("This place cannot be written to, so nothing keeps a prune away while it is read");
        }
        renewal = new Renewal(RepositoryLock.LEASE, lock::renew);
    }

    boolean isHeld() {
        return lock.isHeld();
    }

    @Override
    public void close() {
        renewal.close();
        lock.close();
    }
}
