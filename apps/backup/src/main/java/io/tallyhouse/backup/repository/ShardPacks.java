package io.tallyhouse.backup.repository;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.tallyhouse.backup.ObjectParts;
import io.tallyhouse.backup.wire.PackIndex;
import io.tallyhouse.backup.wire.SavedObject;
import io.tallyhouse.model.store.ObjectVersion;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The packs that hold the objects of the tables that began in one shard, as they were when this was made. A split leaves
 * them there, so it costs no new copies, and only one such index need be in memory at a time.
 */
public final class ShardPacks {
    private static final int INDEXES_AT_ONCE = 16;

    private final SealedFiles files;
    private final int shard;
    private final NavigableMap<String, Long> sizes;
    private final Queue<String> flaws = new ConcurrentLinkedQueue<>();
    private final List<ObjectPack> packs;
    private final Map<ObjectVersion, Place> places = new HashMap<>();

    public record Place(ObjectPack pack, SavedObject object) {}

    /** A pack that is plainly damaged is left out, so the next backup copies its objects again. */
    ShardPacks(FileStorage storage, int shard, Set<Integer> alsoUnder) {
        files = new SealedFiles(storage);
        this.shard = shard;
        sizes = new TreeMap<>(storage.list(directoryOf(shard)));
        Sets.difference(alsoUnder, Set.of(shard)).forEach(other -> sizes.putAll(storage.list(directoryOf(other))));
        packs = sizes.keySet().stream()
                .filter(file -> file.endsWith(ObjectPack.INDEX))
                .gather(Gatherers.mapConcurrent(INDEXES_AT_ONCE, this::open))
                .flatMap(Optional::stream)
                .toList();
        packs.forEach(pack ->
                pack.objects().forEach(object -> places.put(ObjectParts.version(object), new Place(pack, object))));
    }

    public List<ObjectPack> all() {
        return packs;
    }

    public boolean hasFiles() {
        return !sizes.isEmpty();
    }

    public Optional<Place> find(ObjectVersion version) {
        return Optional.ofNullable(places.get(version));
    }

    public Place require(ObjectVersion version) {
        return find(version)
                .orElseThrow(() -> new DamagedBackupException("no pack has %s, since %s"
                        .formatted(
                                version.key(),
                                flaws.isEmpty()
                                        ? "an index is missing from " + directoryOf(shard)
                                        : String.join(", and ", flaws))));
    }

    /** Each of these objects under a pack that has it. */
    public Map<ObjectPack, List<SavedObject>> locate(Stream<ObjectVersion> versions) {
        return versions.map(this::require)
                .collect(Collectors.groupingBy(
                        Place::pack, LinkedHashMap::new, Collectors.mapping(Place::object, Collectors.toList())));
    }

    /** @param objects one of the groups that {@link ObjectParts#grouped} makes */
    public void write(List<SavedObject> objects, IntFunction<ByteString> parts) {
        ObjectPack.write(files, newName(shard), objects, parts);
    }

    static String newName(int shard) {
        return directoryOf(shard) + UUID.randomUUID();
    }

    private static String directoryOf(int shard) {
        return Repository.PACKS + shard + "/";
    }

    /**
     * Deletes every file that is not of these packs or of one written since, and returns their bytes.
     *
     * @param beforeEach may throw to stop it
     */
    public long deleteAllBut(Collection<ObjectPack> kept, Runnable beforeEach) {
        Set<String> stems = kept.stream().map(pack -> pack.name() + ".").collect(Collectors.toSet());
        return delete(
                Maps.filterKeys(sizes, file -> !stems.contains(file.substring(0, file.lastIndexOf('.') + 1))),
                beforeEach);
    }

    /** The same for the files of one pack. */
    public long delete(ObjectPack pack, Runnable beforeEach) {
        // A slash is the character after a dot.
        return delete(sizes.subMap(pack.name() + ".", pack.name() + "/"), beforeEach);
    }

    private long delete(SortedMap<String, Long> doomed, Runnable beforeEach) {
        long bytes = 0;
        // In this order a pack's index goes before its parts.
        for (Map.Entry<String, Long> file : doomed.reversed().entrySet()) {
            beforeEach.run();
            files.storage().delete(file.getKey());
            bytes += file.getValue();
        }
        return bytes;
    }

    private Optional<ObjectPack> open(String indexFile) {
        try {
            ObjectPack pack = new ObjectPack(
                    files,
                    indexFile.substring(0, indexFile.lastIndexOf('.')),
                    files.read(indexFile, PackIndex.parser()));
            Optional<String> flaw = pack.flaw(sizes);
            flaw.ifPresent(flaws::add);
            return flaw.isPresent() ? Optional.empty() : Optional.of(pack);
        } catch (DamagedBackupException damage) {
            flaws.add(String.valueOf(damage.getMessage()));
            return Optional.empty();
        }
    }
}
