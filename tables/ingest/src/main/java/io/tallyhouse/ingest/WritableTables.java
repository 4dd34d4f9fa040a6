package io.tallyhouse.ingest;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.TableRef;
import java.time.Duration;
import java.util.Optional;

/**
 * Remembers which tables allow writes, and the version of their definition when they did, so that a write needs no read
 * of its shard. That version may be old, so a commit must name it, and a refusal must be checked against the present one.
 */
final class WritableTables {
    private static final int REMEMBERED_BYTES = 32 << 20;

    private final Catalog catalog;
    private final Duration writingTime;
    private final String contents;
    private final Cache<TableRef, Long> versions;

    /**
     * @param writingTime a write has at least half of this left
     * @param contents names what is written, in the refusal of a view
     */
    WritableTables(Catalog catalog, Duration writingTime, String contents) {
        this.catalog = catalog;
        this.writingTime = writingTime;
        this.contents = contents;
        this.versions = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(REMEMBERED_BYTES)
                .weigher((TableRef table, Long _) -> table.estimatedBytes())
                .expireAfterWrite(writingTime.dividedBy(2))
                .build();
    }

    Optional<Long> rememberedVersion(TableRef table) {
        return Optional.ofNullable(versions.getIfPresent(table));
    }

    /** Asks the shard, and returns the present version of the table's definition. */
    long allowWrites(TableRef table) {
        Head head = catalog.commits().allowWrites(table, writingTime);
        if (head.getIsView()) {
            throw Failure.NO_SUCH_TABLE.because("a view takes no " + contents);
        }
        versions.put(table, head.getDefinitionVersion());
        return head.getDefinitionVersion();
    }

    void forget(TableRef table) {
        versions.invalidate(table);
    }
}
