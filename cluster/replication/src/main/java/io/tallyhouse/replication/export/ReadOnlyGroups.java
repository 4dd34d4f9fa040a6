package io.tallyhouse.replication.export;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.replication.Groups;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Shows rows that no longer change as groups, for the clients of their state machine. */
public record ReadOnlyGroups(BiFunction<Integer, ByteString, CompletableFuture<ByteString>> answers) implements Groups {
    /** A question then takes its level from the rows. */
    @Override
    public Level level() {
        return Level.OLDEST;
    }

    @Override
    public CompletableFuture<ByteString> propose(int group, ByteString command) {
        return CompletableFuture.failedFuture(Failure.UNSUPPORTED.because("a checkpoint cannot be changed"));
    }

    @Override
    public CompletableFuture<ByteString> query(int group, ByteString query) {
        return answers.apply(group, query);
    }

    @Override
    public Optional<String> leader(int group) {
        return Optional.empty();
    }

    @Override
    public Set<Integer> ledHere() {
        return Set.of();
    }
}
