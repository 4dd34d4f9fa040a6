package io.tallyhouse.data.deletes;

import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.PartitionId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** A snapshot's delete files, from which to find those of a data file. Once filled, threads may share it. */
public final class DeleteIndex<T> {
    private final Function<T, FileEntry> entries;
    private final List<T> tableWide = new ArrayList<>();
    private final Map<PartitionId, List<T>> byPartition = new HashMap<>();
    private final Map<String, List<T>> byDataPath = new HashMap<>();
    private int size;

    public DeleteIndex(Function<T, FileEntry> entries) {
        this.entries = entries;
    }

    public void add(T delete) {
        placeOf(entries.apply(delete)).add(delete);
        size++;
    }

    public int size() {
        return size;
    }

    public List<T> applyingTo(FileEntry data) {
        if (size == 0) {
            return List.of();
        }
        return Stream.of(
                        byDataPath.getOrDefault(data.getPath(), List.of()),
                        byPartition.getOrDefault(DeleteScope.partitionOf(data), List.of()),
                        tableWide)
                .flatMap(List::stream)
                .filter(delete -> DeleteScope.applies(entries.apply(delete), data))
                .toList();
    }

    private List<T> placeOf(FileEntry delete) {
        if (DeleteScope.isTableWide(delete)) {
            return tableWide;
        }
        return delete.getReferencedPath().isEmpty()
                ? byPartition.computeIfAbsent(DeleteScope.partitionOf(delete), _ -> new ArrayList<>())
                : byDataPath.computeIfAbsent(delete.getReferencedPath(), _ -> new ArrayList<>());
    }
}
