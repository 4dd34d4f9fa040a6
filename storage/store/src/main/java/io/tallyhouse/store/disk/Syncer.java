package io.tallyhouse.store.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Syncs the packs and the redo log. A test puts its own in, to learn what a loss of power would leave. */
@FunctionalInterface
public interface Syncer {
    Syncer REAL = (_, file) -> file.force(false);

    void sync(Path path, FileChannel file) throws IOException;
}
