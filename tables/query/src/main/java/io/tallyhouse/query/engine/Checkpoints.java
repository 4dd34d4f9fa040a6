package io.tallyhouse.query.engine;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.statement.TargetBinding;
import java.util.Map;

/** The stored form of a {@link Checkpoint}. */
final class Checkpoints {
    private static final int FORMAT_VERSION = 1;

    private Checkpoints() {}

    static Checkpoint.Builder of(Map<String, Source> sources, TargetBinding target) {
        return Checkpoint.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .putAllSources(sources)
                .setTargetUuid(target.uuid());
    }

    static Checkpoint parse(ByteString saved) {
        try {
            Checkpoint checkpoint = Checkpoint.parseFrom(saved);
            if (saved.isEmpty() || checkpoint.getFormatVersion() == FORMAT_VERSION) {
                return checkpoint;
            }
        } catch (InvalidProtocolBufferException damaged) {
            throw new IllegalStateException("the query's checkpoint is damaged", damaged);
        }
        throw Failure.UNAVAILABLE.because("the query was begun by a worker of another version");
    }
}
