package io.tallyhouse.backup;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.backup.wire.SavedObject;
import io.tallyhouse.backup.wire.SavedObjects;
import io.tallyhouse.backup.wire.StepReply;
import io.tallyhouse.backup.wire.StepRequest;
import io.tallyhouse.client.Admin;
import io.tallyhouse.client.http.Exchange;
import io.tallyhouse.model.Failure;
import io.tallyhouse.runtime.OutageRetries;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;

/** The command line's way to a cluster's {@link io.tallyhouse.backup.node.BackupService}. */
public record ClusterSteps(Admin admin) {
    private static final Duration USUAL_STEP = Duration.ofSeconds(3);

    /** Fails soon if the cluster is down, unlike a step in the middle of hours of work. */
    StepReply once(StepRequest.Builder step) {
        return parse(admin.backupStep(step.build().toByteArray(), Duration.ZERO));
    }

    StepReply describe() {
        return once(StepRequest.newBuilder().setDescribeCluster(true));
    }

    StepReply take(StepRequest.Builder step) {
        return take(step, 0);
    }

    /** @param movedBytes what the node must read or write for it */
    StepReply take(StepRequest.Builder step, long movedBytes) {
        return takeAllowing(step, Exchange.timeToMove(movedBytes));
    }

    StepReply takeAllowing(StepRequest.Builder step, Duration work) {
        byte[] request = step.build().toByteArray();
        try {
            return parse(OutageRetries.run(() -> admin.backupStep(request, USUAL_STEP.plus(work))));
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw Failure.UNAVAILABLE.because("interrupted", interrupted);
        }
    }

    /** Those of the writes that the store has, as it describes them. */
    List<SavedObject> find(List<SavedObject> objects) {
        return take(StepRequest.newBuilder()
                        .setFindObjects(SavedObjects.newBuilder().addAllObjects(objects)))
                .getObjectsList();
    }

    /** Later checkpoints may then name other objects in their place. */
    void reportMissing(List<SavedObject> objects) {
        if (!objects.isEmpty()) {
            take(StepRequest.newBuilder()
                    .setMissedObjects(SavedObjects.newBuilder().addAllObjects(objects)));
        }
    }

    static long newId() {
        return new SecureRandom().nextLong() | 1;
    }

    private static StepReply parse(byte[] reply) {
        CodedInputStream input = UnsafeByteOperations.unsafeWrap(reply).newCodedInput();
        input.enableAliasing(true);
        try {
            return StepReply.parseFrom(input);
        } catch (IOException malformed) {
            throw Failure.INVALID.because("the reply is not that of a Tallyhouse node", malformed);
        }
    }
}
