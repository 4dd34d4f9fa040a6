package io.tallyhouse.backup.repository;

import java.util.NavigableMap;
import java.util.Optional;

/** Where backups are kept: small files, each written whole. Names have slashes. Calls block, and are thread-safe. */
public interface FileStorage extends AutoCloseable {
    /** On return the file is durable. After a crash it is either whole or as it was. */
    void put(String name, byte[] content);

    Optional<byte[]> get(String name);

    /** A range that starts within the file, and is cut short at its end. */
    Optional<byte[]> get(String name, long offset, int length);

    /** The sizes, by name, of all files at any depth under a directory, which ends with a slash. */
    NavigableMap<String, Long> list(String directory);

    /** A file that is absent is no error. */
    void delete(String name);

    /** As the operator wrote it. */
    String location();

    @Override
    default void close() {}
}
