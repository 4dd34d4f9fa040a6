package io.tallyhouse.backup;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.tallyhouse.backup.repository.ObjectPack;
import io.tallyhouse.backup.wire.SavedObject;
import io.tallyhouse.backup.wire.SavedObjects;
import io.tallyhouse.backup.wire.StepRequest;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Sends objects from a backup's packs to a cluster's store. */
record ObjectReturn(ClusterSteps cluster, CopyProgress progress) {
    static final int PACKS_AT_ONCE = 4;
    private static final int PARTS_AT_ONCE = 2;

    /** @param renaming gives what each of the chosen objects is to be stored as */
    void send(ObjectPack pack, List<SavedObject> chosen, UnaryOperator<SavedObject> renaming) {
        if (chosen.isEmpty()) {
            return;
        }
        send(chosen.stream().map(renaming).toList(), pack.partCount() > 1 ? pack::part : _ -> pack.bytesOf(chosen));
    }

    /** For an object that no pack has. */
    void sendNew(String key, ByteString content) {
        send(
                List.of(describe(key, content)),
                part -> content.substring((int) ObjectParts.offset(part))
                        .substring(0, ObjectParts.length(content.size(), part)));
    }

    /** The same for several that fit in one part. */
    void sendSmall(List<String> keys, List<ByteString> contents) {
        send(
                Streams.zip(keys.stream(), contents.stream(), ObjectReturn::describe)
                        .toList(),
                _ -> ByteString.copyFrom(contents));
    }

    /** Leaves out what an earlier run has stored. */
    void sendMissing(ObjectPack pack, List<SavedObject> needed) {
        Set<SavedObject> stored = Set.copyOf(cluster.find(needed));
        send(pack, needed.stream().filter(object -> !stored.contains(object)).toList(), UnaryOperator.identity());
        progress.finished(needed.size());
    }

    private void send(List<SavedObject> objects, IntFunction<ByteString> parts) {
        if (ObjectParts.totalBytes(objects) > ObjectParts.PART_BYTES) {
            sendInParts(objects.getFirst(), parts);
        } else {
            carry(
                    StepRequest.newBuilder()
                            .setWriteObjects(SavedObjects.newBuilder().addAllObjects(objects)),
                    parts.apply(0));
        }
    }

    private void sendInParts(SavedObject object, IntFunction<ByteString> parts) {
        SideBySide.forEach(
                IntStream.range(0, ObjectParts.count(object.getSize())).boxed(),
                PARTS_AT_ONCE,
                part -> carry(
                        StepRequest.newBuilder()
                                .setWritePart(StepRequest.ObjectPart.newBuilder()
                                        .setObject(object)
                                        .setPart(part)),
                        parts.apply(part)));
        cluster.take(StepRequest.newBuilder().setJoinParts(object), object.getSize());
    }

    private void carry(StepRequest.Builder step, ByteString content) {
        progress.awaitTurn(content.size());
        cluster.take(step.setContent(content), content.size());
    }

    private static SavedObject describe(String key, ByteString content) {
        return SavedObject.newBuilder()
                .setKey(key)
                .setSize(content.size())
                .setCrc32C(ObjectParts.checksum(content))
                .build();
    }
}
