package io.tallyhouse.backup;

import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.tallyhouse.backup.repository.Backup;
import io.tallyhouse.backup.repository.Repository;
import io.tallyhouse.backup.repository.ShardPacks;
import io.tallyhouse.backup.wire.SavedObject;
import io.tallyhouse.backup.wire.SavedShard;
import io.tallyhouse.backup.wire.StepReply;
import io.tallyhouse.backup.wire.StepRequest;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.store.ObjectVersion;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Copies those of a backup's objects that no pack has yet out of the cluster. */
final class ObjectCopy {
    /** In the command, or for each node. */
    private static final int PACKS_AT_ONCE = 4;

    private static final int OBJECTS_PER_LOOKUP = 2000;

    private final ClusterSteps cluster;
    private final Repository repository;
    private final NodeCopy byNodes;
    private final CopyProgress progress;
    private final Semaphore roomInCommand = new Semaphore(PACKS_AT_ONCE, true);
    private final LongAdder copiedObjects = new LongAdder();
    private final LongAdder copiedBytes = new LongAdder();
    private final LongAdder namedBytes = new LongAdder();
    private final Set<ObjectVersion> missing = ConcurrentHashMap.newKeySet();

    /** @param bytes of all the backup's objects, whenever they were copied */
    record Outcome(long bytes, Set<ObjectVersion> missing) {}

    ObjectCopy(ClusterSteps cluster, Repository repository, NodeCopy byNodes, CopyProgress progress) {
        this.byNodes = byNodes;
        this.cluster = cluster;
        this.repository = repository;
        this.progress = progress;
    }

    /** @param copied is given each family once all its objects have been dealt with */
    Outcome copy(Backup backup, List<SavedShard> shards, IntConsumer copied) {
        namedBytes.reset();
        missing.clear();
        progress.begin(
                "Copying", shards.stream().mapToLong(SavedShard::getObjects).sum(), "objects");
        // Results come in order, so a family's end follows all its packs.
        Multimaps.index(shards, Repository::familyOf).asMap().entrySet().stream()
                .flatMap(family -> plan(backup, family.getKey(), family.getValue()))
                .gather(Gatherers.mapConcurrent(PACKS_AT_ONCE * Math.max(1, byNodes.nodes()), Supplier::get))
                .forEach(ended -> ended.ifPresent(copied));
        return new Outcome(namedBytes.sum(), Set.copyOf(missing));
    }

    /** Over all calls. */
    long copiedObjects() {
        return copiedObjects.sum();
    }

    long copiedBytes() {
        return copiedBytes.sum();
    }

    /** The last task does nothing but name the family. */
    private Stream<Supplier<OptionalInt>> plan(Backup backup, int family, Collection<SavedShard> shards) {
        ShardPacks packs = repository.packs(family);
        Stream<Supplier<OptionalInt>> packing = shards.stream()
                .flatMap(backup::objects)
                .filter(version -> !countIfPacked(version, packs))
                .map(ObjectParts::named)
                .gather(Gatherers.windowFixed(OBJECTS_PER_LOOKUP))
                .flatMap(named -> ObjectParts.grouped(present(named)).stream())
                .map(group -> () -> {
                    if (byNodes.tryToPack(backup.name(), family, group)) {
                        count(group);
                    } else {
                        packInTurn(group, packs);
                    }
                    return OptionalInt.empty();
                });
        return Stream.concat(packing, Stream.of(() -> OptionalInt.of(family)));
    }

    private void packInTurn(List<SavedObject> objects, ShardPacks packs) {
        roomInCommand.acquireUninterruptibly();
        try {
            pack(objects, packs);
        } finally {
            roomInCommand.release();
        }
    }

    private boolean countIfPacked(ObjectVersion version, ShardPacks packs) {
        Optional<ShardPacks.Place> packed = packs.find(version);
        packed.ifPresent(place -> {
            namedBytes.add(place.object().getSize());
            progress.finished(1);
        });
        return packed.isPresent();
    }

    private List<SavedObject> present(List<SavedObject> named) {
        List<SavedObject> found = cluster.find(named).stream()
                .filter(object -> !missing.contains(ObjectParts.version(object)))
                .toList();
        Set<ObjectVersion> absent = Sets.difference(versions(named), versions(found));
        missing.addAll(absent);
        cluster.reportMissing(absent.stream().map(ObjectParts::named).toList());
        progress.finished(named.size() - found.size());
        return found;
    }

    private void pack(List<SavedObject> objects, ShardPacks packs) {
        try {
            packs.write(objects, part -> read(objects, part));
        } catch (RequestException refusal) {
            List<SavedObject> left = refusal.failure() == Failure.NOT_FOUND ? present(objects) : objects;
            if (left.size() == objects.size()) {
                throw refusal;
            }
            ObjectParts.grouped(left).forEach(rest -> pack(rest, packs));
            return;
        }
        count(objects);
    }

    private void count(List<SavedObject> objects) {
        copiedObjects.add(objects.size());
        copiedBytes.add(ObjectParts.totalBytes(objects));
        namedBytes.add(ObjectParts.totalBytes(objects));
        progress.finished(objects.size());
    }

    private ByteString read(List<SavedObject> objects, int part) {
        long totalBytes = ObjectParts.totalBytes(objects);
        StepRequest.Builder step = StepRequest.newBuilder();
        if (totalBytes > ObjectParts.PART_BYTES) {
            step.getReadPartBuilder().setObject(objects.getFirst()).setPart(part);
        } else {
            step.getReadObjectsBuilder().addAllObjects(objects);
        }
        int length = ObjectParts.length(totalBytes, part);
        progress.awaitTurn(length);
        StepReply reply = cluster.take(step, length);
        if (reply.getObjectsCount() > 0) {
            missing.addAll(versions(reply.getObjectsList()));
            throw Failure.NOT_FOUND.because(
                    "the cluster has no sound copy of " + reply.getObjects(0).getKey());
        }
        if (ObjectParts.checksum(reply.getContent()) != reply.getContentChecksum()) {
            throw Failure.UNAVAILABLE.because("bytes were damaged on their way from the cluster; run the backup again");
        }
        return reply.getContent();
    }

    private static Set<ObjectVersion> versions(List<SavedObject> objects) {
        return objects.stream().map(ObjectParts::version).collect(Collectors.toSet());
    }
}
