package io.tallyhouse.catalog.client.commit;

import static io.tallyhouse.catalog.client.shard.ShardClient.query;
import static io.tallyhouse.catalog.client.shard.ShardClient.target;

import com.google.common.collect.Lists;
import io.tallyhouse.catalog.client.shard.ShardClient;
import io.tallyhouse.catalog.protocol.tables.FileChanges.Addition;
import io.tallyhouse.catalog.protocol.tables.TableQuery;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.MetadataObject;
import io.tallyhouse.model.catalog.RenderingDraft;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The stricter check for a command that the shard has sent back. It asks the table first and the store second. An
 * object that the table did not know can be collected only after being added, so older garbage cannot overtake this.
 */
record Rechecks(ShardClient shards, StoreChecks store) {
    private static final int PATHS_PER_CALL = 1_000;

    /** The caller goes on to look for them in the store. */
    void requireUnknown(TableId table, List<Addition.Builder> files) {
        List<String> paths =
                Lists.transform(files, file -> file.getFileOrBuilder().getPath());
        Set<String> unknown = unknownAmong(table, paths);
        for (String path : paths) {
            if (!unknown.contains(path)) {
                throw Failure.INVALID.because("file '%s' was already added to the table".formatted(path));
            }
        }
    }

    Commit checkRenderings(TableId table, Commit commit) {
        return commit.toBuilder()
                .clearRenderings()
                .addAllRenderings(commit.getRenderingsList().stream()
                        .map(draft -> checked(table, draft))
                        .toList())
                .build();
    }

    /** The objects that the table knows count as reused, which it refuses once it has forgotten them. */
    RenderingDraft checked(TableId table, RenderingDraft draft) {
        Set<String> unknown = unknownAmong(table, Lists.transform(draft.getNewObjectsList(), MetadataObject::getPath));
        RenderingDraft.Builder checked = draft.toBuilder().clearNewObjects();
        for (MetadataObject object : draft.getNewObjectsList()) {
            if (unknown.contains(object.getPath())) {
                checked.addNewObjects(object);
            } else {
                checked.addReusedPaths(object.getPath());
            }
        }
        store.recheckObjects(table, checked.getNewObjectsList());
        return checked.build();
    }

    private Set<String> unknownAmong(TableId table, List<String> paths) {
        Set<String> unknown = new HashSet<>();
        for (List<String> batch : Lists.partition(paths, PATHS_PER_CALL)) {
            shards.read(query(target(table))
                            .setUnknownPaths(TableQuery.Paths.newBuilder().addAllPaths(batch)))
                    .getObjectsList()
                    .forEach(object -> unknown.add(object.getPath()));
        }
        return unknown;
    }
}
