package io.tallyhouse.iceberg.render;

import com.google.common.cache.Cache;
import io.tallyhouse.iceberg.metadata.RecentHolds;
import io.tallyhouse.iceberg.metadata.RecentlyUsed;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FilePages;
import io.tallyhouse.model.catalog.Pins.NewestFiles;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/** The newest files of snapshots that were loaded a moment ago, so that their lists need not ask the shard again. */
final class LoadedFiles {
    private static final int OVERHEAD_BYTES = 200;

    private record Key(TableId table, long snapshotId) {}

    private final Cache<Key, NewestFiles> bySnapshot;

    LoadedFiles(Duration hold, LongSupplier nanos, long cacheBytes) {
        bySnapshot = RecentlyUsed.cache(
                cacheBytes,
                RecentHolds.moment(hold),
                nanos,
                (Key _, NewestFiles files) -> OVERHEAD_BYTES + files.page().getSerializedSize());
    }

    void remember(TableId table, NewestFiles files) {
        bySnapshot.put(new Key(table, files.page().getSnapshotId()), files);
    }

    /**
     * All the files that the snapshot has from after an earlier one, if they came with its load.
     *
     * @param count how many there are, if that is certain. The load's then suffice even if they are of fewer snapshots
     */
    Optional<List<FileEntry>> take(TableId table, long afterId, long snapshotId, OptionalLong count) {
        NewestFiles loaded = bySnapshot.asMap().remove(new Key(table, snapshotId));
        if (loaded == null) {
            return Optional.empty();
        }
        return Optional.of(loaded.page().getFilesList().stream()
                        .map(FilePages::entry)
                        .filter(file -> file.getAddedSnapshot() > afterId)
                        .toList())
                .filter(files -> loaded.afterId() <= afterId || count.equals(OptionalLong.of(files.size())));
    }
}
