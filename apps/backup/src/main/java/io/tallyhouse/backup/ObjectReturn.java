package io.tallyhouse.backup;

import com.google.protobuf.ByteString;
import io.tallyhouse.backup.repository.ObjectPack;
import io.tallyhouse.backup.wire.SavedObject;
import io.tallyhouse.backup.wire.SavedObjects;
import io.tallyhouse.backup.wire.StepRequest;
import java.util.List;
import java.util.Set;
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
        if (pack.partCount() > 1) {
            sendInParts(pack, renaming.apply(chosen.getFirst()));
        } else {
            send(
                    StepRequest.newBuilder()
                            .setWriteObjects(SavedObjects.newBuilder()
                                    .addAllObjects(chosen.stream().map(renaming).toList())),
                    pack.bytesOf(chosen));
        }
        progress.finished(chosen.size());
    }

    /** Leaves out what an earlier run has stored. */
    void sendMissing(ObjectPack pack, List<SavedObject> needed) {
        Set<SavedObject> stored = Set.copyOf(cluster.find(needed));
        progress.finished(stored.size());
        send(pack, needed.stream().filter(object -> !stored.contains(object)).toList(), UnaryOperator.identity());
    }

    private void sendInParts(ObjectPack pack, SavedObject object) {
        SideBySide.forEach(
                IntStream.range(0, pack.partCount()).boxed(),
                PARTS_AT_ONCE,
                part -> send(
                        StepRequest.newBuilder()
                                .setWritePart(StepRequest.ObjectPart.newBuilder()
                                        .setObject(object)
                                        .setPart(part)),
                        pack.part(part)));
        cluster.take(StepRequest.newBuilder().setJoinParts(object), object.getSize());
    }

    private void send(StepRequest.Builder step, ByteString content) {
        progress.awaitTurn(content.size());
        cluster.take(step.setContent(content), content.size());
    }
}
