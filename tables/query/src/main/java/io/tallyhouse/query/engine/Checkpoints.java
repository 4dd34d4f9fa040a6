package io.tallyhouse.query.engine;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.statement.TargetBinding;
import io.tallyhouse.query.engine.transaction.TransactionToken;
import java.util.Map;

/** The stored form of a {@link Checkpoint}. */
public final class Checkpoints {
    private static final int FORMAT_VERSION = 1;

    private Checkpoints() {}

    static Checkpoint.Builder of(Map<String, Source> sources, TargetBinding target, boolean isPartlyDone) {
        return Checkpoint.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .putAllSources(sources)
                .setTargetUuid(target.uuid())
                .setIsPartlyDone(isPartlyDone);
    }

    /** The checkpoint without the pins that its statement has handed to a transaction. */
    public static ByteString withoutPinsOf(String transaction, ByteString saved) {
        if (transaction.isEmpty()) {
            return saved;
        }
        Checkpoint.Builder own = parse(saved).toBuilder();
        TransactionToken.parse(transaction).getPinsMap().keySet().forEach(own::removeSources);
        return own.build().toByteString();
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
