package io.tallyhouse.catalog.machine.retention;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.ShardRowKind;
import io.tallyhouse.replication.LogPosition;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * When a worker last shrank the backlog of any of the shard's tables. That tells a table which waits for busy workers from
 * one which waits for a backup, a store or a worker that is not there.
 */
public enum ChoreProgress {
    COMPACTION(ShardRowKind.COMPACTION_PROGRESS),
    COLLECTION(ShardRowKind.COLLECTION_PROGRESS);

    /** Well under the grace that {@link Arrears} gives, so that a stop is noticed before anybody is slowed for it. */
    private static final long RECENT_MS = Duration.ofMinutes(2).toMillis();

    private final ShardRowKind kind;

    ChoreProgress(ShardRowKind kind) {
        this.kind = kind;
    }

    void note(TableEdit table) {
        table.put(key(), Longs.toByteArray(table.now.logTimeMs()));
    }

    public boolean isRecent(Function<Key, byte @Nullable []> rows, LogPosition now) {
        byte[] lastMs = rows.apply(key());
        return lastMs != null && now.logTimeMs() < Longs.fromByteArray(lastMs) + RECENT_MS;
    }

    private Key key() {
        return kind.key();
    }
}
