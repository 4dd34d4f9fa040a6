package io.tallyhouse.maintenance.compaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.micrometer.core.instrument.Counter;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.FileEntry;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;

/** Files that this worker could not read, so that it does not try again on every turn. */
final class Rejects {
    /** About 150 bytes each. */
    private static final int MAX_FILES = 250_000;

    /** A file may have failed for want of memory. */
    private static final Duration MEMORY = Duration.ofDays(1);

    /** A new schema or name mapping may make a file readable. */
    private record Key(TableId table, long writeId, int schemaId, int namesHash) {}

    private final Cache<Key, Boolean> files;
    private final Counter counter;

    Rejects(InstantSource clock, Counter counter) {
        this.files = Caffeine.newBuilder()
                .maximumSize(MAX_FILES)
                .expireAfterWrite(MEMORY)
                .ticker(() -> TimeUnit.MILLISECONDS.toNanos(clock.millis()))
                .build();
        this.counter = counter;
    }

    void add(TableId table, Definition definition, FileEntry file) {
        files.put(key(table, definition, file), true);
        counter.increment();
    }

    boolean contains(TableId table, Definition definition, FileEntry file) {
        return files.getIfPresent(key(table, definition, file)) != null;
    }

    private static Key key(TableId table, Definition definition, FileEntry file) {
        return new Key(
                table,
                file.getWriteId(),
                definition.getCurrentSchemaId(),
                definition.getNames().hashCode());
    }
}
