package io.tallyhouse.admission;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.replication.Groups;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps each shard's own queue short, by making commands wait here in fair order. Reads need no such queue: they run
 * off the shard's thread, and the node's queue bounds them.
 */
record FairGroups(Groups groups, Queues queues) implements Groups {
    static final ScopedValue<Integer> TENANT = ScopedValue.newInstance();

    /** All maintenance together is one caller, whose commands count for several: commits go first, and it goes on. */
    static final int MAINTENANCE = 0;

    private static final int MAINTENANCE_WEIGHT = 4;
    private static final int BYTES_PER_WEIGHT = 2 << 10;

    @Override
    public CompletableFuture<ByteString> propose(int group, ByteString command) {
        int caller = TENANT.orElse(MAINTENANCE);
        FairQueue queue = queues.ofShard(group);
        int weight = (caller == MAINTENANCE ? MAINTENANCE_WEIGHT : 1) + command.size() / BYTES_PER_WEIGHT;
        Turn turn = new Turn(caller, weight, true);
        try {
            queue.enter(turn, true);
        } catch (RequestException overloaded) {
            return CompletableFuture.failedFuture(overloaded);
        }
        return turn.granted.state() == CompletableFuture.State.SUCCESS
                ? send(group, command, queue, turn)
                : turn.granted.thenComposeAsync(_ -> send(group, command, queue, turn), Thread::startVirtualThread);
    }

    @Override
    public CompletableFuture<ByteString> query(int group, ByteString query) {
        return groups.query(group, query);
    }

    @Override
    public Optional<String> leader(int group) {
        return groups.leader(group);
    }

    @Override
    public Set<Integer> ledHere() {
        return groups.ledHere();
    }

    private CompletableFuture<ByteString> send(int group, ByteString command, FairQueue queue, Turn turn) {
        CompletableFuture<ByteString> reply = groups.propose(group, command);
        var _ = reply.whenComplete(
                (_, failure) -> queue.leave(turn, failure == null ? Pass.Outcome.DONE : Pass.Outcome.FAILED));
        return reply;
    }
}
