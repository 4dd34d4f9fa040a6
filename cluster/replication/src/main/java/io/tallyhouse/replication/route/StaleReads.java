package io.tallyhouse.replication.route;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.export.ReplicaDigests;
import io.tallyhouse.replication.platform.Disk;
import io.tallyhouse.replication.platform.Messages;
import io.tallyhouse.replication.platform.Platform;
import io.tallyhouse.replication.replica.LocalReplicas;
import io.tallyhouse.replication.rows.RowSnapshot;
import io.tallyhouse.replication.rows.RowStore;
import io.tallyhouse.replication.wire.Applied;
import io.tallyhouse.replication.wire.LeaderRequest;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Adds reads that need no leader to a {@link Router}. A replica's answer follows the index that its rows have reached. */
public record StaleReads(Router router, LocalReplicas local, Transport transport, Platform platform)
        implements Groups, ReplicaDigests.EachReplica {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    public void start() {
        transport.onCall(Service.STALE_QUERY, (_, bytes) -> {
            LeaderRequest request = Messages.parse(LeaderRequest.parser(), bytes);
            if (!local.isMeantBy(request)) {
                throw Failure.UNAVAILABLE.because("this node's group %d is another".formatted(request.getGroup()));
            }
            return local.withRows(
                    request.getGroup(),
                    (rows, machine) -> Disk.submit(platform.disk(), () -> answer(rows, machine, request.getQuery())));
        });
    }

    @Override
    public Level level() {
        return router.level();
    }

    @Override
    public CompletableFuture<ByteString> queryStale(int group, ByteString query) {
        List<CompletableFuture<ByteString>> answers = router.nodes(group).stream()
                .map(node -> call(node, group, query).exceptionally(_ -> ByteString.EMPTY))
                .toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> answers.stream()
                        .map(CompletableFuture::join)
                        .filter(answer -> !answer.isEmpty())
                        .max(Comparator.comparingLong(
                                answer -> answer.asReadOnlyByteBuffer().getLong()))
                        .orElseThrow(
                                () -> Failure.UNAVAILABLE.because("no replica of group " + group + " can be reached"))
                        .substring(Long.BYTES));
    }

    @Override
    public List<String> nodes(int group) {
        return router.nodes(group);
    }

    @Override
    public CompletableFuture<ByteString> ask(String node, int group, ByteString query) {
        return call(node, group, query).thenApply(answer -> answer.substring(Long.BYTES));
    }

    @Override
    public CompletableFuture<ByteString> propose(int group, ByteString command) {
        return router.propose(group, command);
    }

    @Override
    public CompletableFuture<ByteString> query(int group, ByteString query) {
        return router.query(group, query);
    }

    @Override
    public Optional<String> leader(int group) {
        return router.leader(group);
    }

    @Override
    public Set<Integer> ledHere() {
        return router.ledHere();
    }

    private CompletableFuture<ByteString> call(String node, int group, ByteString query) {
        LeaderRequest request = LeaderRequest.newBuilder()
                .setGroup(group)
                .setGroupIdentity(local.identity(group))
                .setQuery(query)
                .build();
        return transport.call(node, Service.STALE_QUERY, request.toByteString(), TIMEOUT);
    }

    private static ByteString answer(RowStore rows, StateMachine machine, ByteString query) {
        RowStore.Moment moment = rows.moment();
        Applied at = moment.applied();
        LogPosition position = new LogPosition(at.getIndex(), at.getLogTimeMs(), at.getWallTimeMs());
        try (RowSnapshot snapshot = moment.rows()) {
            return ByteString.copyFrom(Longs.toByteArray(at.getIndex()))
                    .concat(snapshot.read(view -> rows.around(machine, at).query(query, position, view)));
        }
    }
}
