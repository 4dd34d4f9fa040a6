package io.tallyhouse.backup;

import com.google.common.collect.Multimaps;
import io.tallyhouse.backup.repository.Backup;
import io.tallyhouse.backup.repository.ObjectPack;
import io.tallyhouse.backup.repository.Repository;
import io.tallyhouse.backup.wire.BackupManifest;
import io.tallyhouse.backup.wire.SavedObject;
import io.tallyhouse.backup.wire.SavedShard;
import io.tallyhouse.model.store.ObjectVersion;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds a backup's objects in the packs, one family at a time. It throws if no pack has one of them. */
record NeededPacks(Repository repository, Backup backup, BackupManifest manifest) {
    Stream<Map.Entry<ObjectPack, List<SavedObject>>> all() {
        return of(manifest.getShardsList(), _ -> _ -> true);
    }

    /** @param chosen gives the test for each family's objects */
    Stream<Map.Entry<ObjectPack, List<SavedObject>>> of(
            List<SavedShard> shards, IntFunction<Predicate<ObjectVersion>> chosen) {
        return Multimaps.index(shards, Repository::familyOf).asMap().entrySet().stream()
                .flatMap(family -> repository
                        .packsFor(manifest, family.getKey())
                        .locate(family.getValue().stream()
                                .flatMap(shard -> backup.copiedObjects(manifest, shard))
                                .filter(chosen.apply(family.getKey())))
                        .entrySet()
                        .stream());
    }
}
