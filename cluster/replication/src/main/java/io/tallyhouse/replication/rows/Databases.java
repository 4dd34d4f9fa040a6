package io.tallyhouse.replication.rows;

import java.nio.file.Path;

/** Opens a node's databases: RocksDB, unless a simulation supplies its own. */
public interface Databases extends AutoCloseable {
    Database create(Path directory);

    /** Throws {@link io.tallyhouse.replication.platform.DamagedException} if the directory holds none. */
    Database open(Path directory);

    /** Called about twice a second. */
    default void tidy() {}

    @Override
    void close();
}
