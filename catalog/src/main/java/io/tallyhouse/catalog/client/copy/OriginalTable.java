package io.tallyhouse.catalog.client.copy;

import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.Tables;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.io.SeekableInputStream;

/** A table that no longer changes, wherever its files lie. */
public interface OriginalTable {
    TableId id();

    Tables tables();

    /** How to list the head's files. */
    FileScan.Builder scan();

    /** The files that cannot be read any more, which the copy leaves out. */
    Set<String> unusablePaths(Supplier<Stream<FileEntry>> files);

    /** The highest id that the table may have given a snapshot, even after its head here. */
    long lastPossibleId(Head head);

    SeekableInputStream open(FileEntry file);

    /** Stores each under its own path in the copy's location. */
    void send(Supplier<Stream<FileEntry>> dataFiles, TableId copy);
}
