package io.tallyhouse.maintenance.compaction;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Brings a partition's position deletes down to one file for each data file that has any. */
final class PositionDeleteTidier {
    private static final int MAX_INPUTS = 4 * Tiers.MAX_INPUTS;

    private final Job job;
    private final List<FileEntry> data;
    private final List<FileEntry> dangling = new ArrayList<>();

    /** Under the empty path are those that must be read to learn which files they name. */
    private final ImmutableListMultimap<String, FileEntry> byDataPath;

    PositionDeleteTidier(Job job, PartitionFiles files) {
        this.job = job;
        this.data = files.data();
        Map<String, FileEntry> live = Maps.uniqueIndex(data, FileEntry::getPath);
        List<FileEntry> readable = new ArrayList<>();
        for (FileEntry delete : files.own(FileKind.POSITION_DELETES)) {
            String path = delete.getReferencedPath();
            if (path.isEmpty() ? data.isEmpty() : !live.containsKey(path)) {
                dangling.add(delete);
            } else if (!job.isUnreadable(delete)) {
                readable.add(delete);
            }
        }
        this.byDataPath = Multimaps.index(readable, FileEntry::getReferencedPath);
    }

    boolean isDue(boolean quiet) {
        return !dangling.isEmpty() || isMergeDue(quiet);
    }

    Replacement write(boolean quiet) {
        List<FileEntry> remove = new ArrayList<>(dangling);
        if (!isMergeDue(quiet)) {
            return new Replacement(remove, List.of());
        }
        DeletedRows deleted = new DeletedRows(job, data);
        List<FileEntry> inputs =
                new ArrayList<>(byDataPath.get("").stream().limit(MAX_INPUTS).toList());
        deleted.addPositionDeletes(inputs);

        Set<String> named = deleted.files().stream().map(FileEntry::getPath).collect(Collectors.toSet());
        List<FileEntry> beside = byDataPath.asMap().entrySet().stream()
                .filter(same -> !same.getKey().isEmpty())
                .filter(same -> same.getValue().size() > 1 || named.contains(same.getKey()))
                .flatMap(same -> same.getValue().stream())
                .limit(MAX_INPUTS)
                .toList();
        deleted.addPositionDeletes(beside);
        inputs.addAll(beside);

        inputs.stream().filter(input -> !job.isUnreadable(input)).forEach(remove::add);
        return new Replacement(
                remove,
                deleted.files().stream()
                        .map(file -> NewFile.positionDeletes(job, file, deleted.in(file)))
                        .toList());
    }

    private boolean isMergeDue(boolean quiet) {
        long dataFiles =
                byDataPath.keySet().stream().filter(path -> !path.isEmpty()).count();
        return byDataPath.size() - dataFiles >= (quiet ? 1 : Tiers.FAN_IN);
    }
}
