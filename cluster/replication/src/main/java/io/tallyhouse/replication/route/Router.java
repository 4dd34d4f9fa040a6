package io.tallyhouse.replication.route;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.platform.Messages;
import io.tallyhouse.replication.platform.Platform;
import io.tallyhouse.replication.raft.LeaderReplies;
import io.tallyhouse.replication.raft.RaftGroup;
import io.tallyhouse.replication.replica.LocalReplicas;
import io.tallyhouse.replication.replica.Replica;
import io.tallyhouse.replication.wire.LeaderRequest;
import io.tallyhouse.replication.wire.Origin;
import io.tallyhouse.replication.wire.Probe;
import io.tallyhouse.replication.wire.Reply;
import io.tallyhouse.replication.wire.Standing;
import io.tallyhouse.runtime.scheduler.Payer;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Gets a request to its group's leader, trying again only while it certainly has not taken effect. */
public final class Router implements Groups {
    private static final Duration SEARCH = Duration.ofSeconds(3);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

    private final LocalReplicas local;
    private final Transport transport;
    private final Platform platform;
    private final Map<Integer, LeaderRoute> routes = new ConcurrentHashMap<>();
    private final long run;
    private final AtomicLong forwardedCommands = new AtomicLong();
    private volatile boolean closed;

    public Router(LocalReplicas local, Transport transport, Platform platform) {
        this.local = local;
        this.transport = transport;
        this.platform = platform;
        this.run = platform.randomLong() | 1;
    }

    public void start() {
        Transport.CallHandler forwarded = (_, bytes) -> serve(Messages.parse(LeaderRequest.parser(), bytes));
        transport.onCall(Service.PROPOSAL, forwarded);
        transport.onCall(Service.QUERY, forwarded);
    }

    public void setNodes(int group, List<String> nodes) {
        routes.computeIfAbsent(group, _ -> new LeaderRoute(probe(group), nodes, transport, platform))
                .setNodes(nodes);
    }

    void forget(int group) {
        routes.remove(group);
    }

    Probe probe(int group) {
        return Probe.newBuilder()
                .setGroup(group)
                .setGroupIdentity(local.identity(group))
                .build();
    }

    /** Empty if placement has not named the group. */
    List<String> nodes(int group) {
        return Optional.ofNullable(routes.get(group)).map(LeaderRoute::nodes).orElse(List.of());
    }

    /** Refuses new requests, and those that are still looking for a leader. */
    public void close() {
        closed = true;
        routes.values().forEach(route -> route.parked().wakeAll());
    }

    @Override
    public Level level() {
        return transport.level();
    }

    @Override
    public CompletableFuture<ByteString> propose(int group, ByteString command) {
        return send(paidRequest(group).setCommand(command).build());
    }

    @Override
    public CompletableFuture<ByteString> query(int group, ByteString query) {
        return send(paidRequest(group).setQuery(query).build());
    }

    @Override
    public Optional<String> leader(int group) {
        return raft(group)
                .flatMap(RaftGroup::leader)
                .or(() -> Optional.ofNullable(routes.get(group)).flatMap(LeaderRoute::leader));
    }

    @Override
    public Set<Integer> ledHere() {
        return local.led();
    }

    CompletableFuture<ByteString> send(LeaderRequest request) {
        if (request.getCommand().size() + request.getQuery().size() > MAX_COMMAND_BYTES) {
            return failedFuture(
                    Failure.TOO_LARGE.because("a command or query may have at most " + MAX_COMMAND_BYTES + " bytes"));
        }
        LeaderRoute route = routes.get(request.getGroup());
        if (route == null) {
            return failedFuture(Failure.UNAVAILABLE.because(
                    "this node does not yet know where group " + request.getGroup() + " is"));
        }
        Search search = new Search(route.addressed(request), route);
        search.attempt(null);
        return search.result;
    }

    CompletableFuture<Standing> leaderStanding(int group) {
        return send(LeaderRequest.newBuilder().setGroup(group).setStanding(true).build())
                .thenApply(bytes -> Messages.parse(Standing.parser(), bytes));
    }

    private static LeaderRequest.Builder paidRequest(int group) {
        Payer payer = Payer.current();
        return LeaderRequest.newBuilder()
                .setGroup(group)
                .setTenant(payer.tenant())
                .setIsLong(payer.isLong());
    }

    private Optional<RaftGroup> raft(int group) {
        return local.find(group).flatMap(Replica::raft);
    }

    private CompletableFuture<ByteString> serve(LeaderRequest forwarded) {
        return askLocally(forwarded).thenApply(reply -> {
            Reply.Builder whole = reply.toBuilder();
            raft(forwarded.getGroup()).map(RaftGroup::basis).ifPresent(whole::setBasis);
            return whole.build().toByteString();
        });
    }

    private CompletableFuture<Reply> askLocally(LeaderRequest request) {
        RaftGroup raft = raft(request.getGroup()).orElse(null);
        if (raft == null || !local.isMeantBy(request)) {
            return completedFuture(LeaderReplies.NOT_LEADER);
        }
        return raft.leads()
                ? raft.submit(request)
                : completedFuture(LeaderReplies.redirect(raft.leader().orElse("")));
    }

    private CompletableFuture<Reply> ask(String node, LeaderRequest request, LeaderRoute route) {
        if (node.equals(transport.self())) {
            return askLocally(request);
        }
        boolean reads = isRead(request);
        return route.forwards()
                .watch(
                        node,
                        transport
                                .call(
                                        node,
                                        reads ? Service.QUERY : Service.PROPOSAL,
                                        request.toByteString(),
                                        isLongQuery(request) ? LONG_QUERY_PATIENCE : CALL_TIMEOUT)
                                .thenApply(bytes -> Messages.parse(Reply.parser(), bytes)));
    }

    private static boolean isRead(LeaderRequest request) {
        return request.hasQuery() || request.hasStanding() || request.hasOutcome();
    }

    private static boolean isLongQuery(LeaderRequest request) {
        return request.hasQuery() && request.getIsLong();
    }

    /** One request's attempts. */
    private final class Search {
        private final CompletableFuture<ByteString> result = new CompletableFuture<>();
        private final long startNanos = platform.nanoTime();
        private volatile long searchNanos = startNanos;
        private final LeaderRequest request;
        private final LeaderRoute route;
        /** Asks after a copy of the command that got no answer. No other is sent until that one has lapsed. */
        private volatile @Nullable LeaderRequest inquiry;

        Search(LeaderRequest request, LeaderRoute route) {
            this.request = request;
            this.route = route;
        }

        /** A redirect is followed at once, but only one in a row: two nodes may each name the other. */
        void attempt(@Nullable String redirect) {
            if (closed || platform.nanoTime() - searchNanos > SEARCH.toNanos()) {
                giveUp("no leader of group " + request.getGroup() + " can be reached");
                return;
            }
            String node = redirect != null
                    ? redirect
                    : raft(request.getGroup()).flatMap(RaftGroup::leader).orElseGet(route::guess);
            LeaderRequest sent = requestFor(node);
            long askedNanos = isLongQuery(request) ? platform.nanoTime() : 0;
            var _ = ask(node, sent, route).whenComplete((reply, problem) -> {
                if (isLongQuery(request) && (problem != null || reply.hasRedirect())) {
                    searchAnewIfItWaitedItsTurn(askedNanos);
                }
                if (problem != null) {
                    failed(node, sent, problem);
                } else if (!reply.hasRedirect()) {
                    route.answeredBy(node);
                    finish(node, reply);
                } else if (redirect == null && !reply.getRedirect().isEmpty()) {
                    attempt(reply.getRedirect());
                } else {
                    retry(node);
                }
            });
        }

        /** The time in a leader's queue was no part of the search, so the query may still find that one's successor. */
        private void searchAnewIfItWaitedItsTurn(long askedNanos) {
            long nowNanos = platform.nanoTime();
            if (nowNanos - askedNanos > SEARCH.toNanos() && nowNanos - startNanos < LONG_QUERY_PATIENCE.toNanos()) {
                searchNanos = nowNanos;
            }
        }

        private LeaderRequest requestFor(String node) {
            LeaderRequest open = inquiry;
            if (open != null) {
                return open;
            }
            if (request.hasQuery() && !node.equals(transport.self()) && transport.has(Change.SECONDED_READS)) {
                return raft(request.getGroup())
                        .flatMap(RaftGroup::second)
                        .map(second -> request.toBuilder().setSecond(second).build())
                        .orElse(request);
            }
            return request.hasCommand() && !node.equals(transport.self())
                    ? request.toBuilder()
                            .setOrigin(Origin.newBuilder().setRun(run).setNumber(forwardedCommands.incrementAndGet()))
                            .setBasis(route.basis())
                            .build()
                    : request;
        }

        private void finish(String node, Reply reply) {
            if (reply.hasBasis()) {
                route.setBasis(reply.getBasis());
            }
            if (reply.hasLapsed()) {
                inquiry = null;
                attempt(node);
            } else if (reply.hasResult()) {
                result.complete(reply.getResult());
            } else {
                fail(Failure.valueOf(reply.getFailure()), reply.getMessage());
            }
        }

        private void failed(String node, LeaderRequest sent, Throwable problem) {
            Throwable cause = problem instanceof CompletionException ? problem.getCause() : problem;
            if (isRead(sent)
                    || (cause instanceof RequestException refusal && refusal.failure() == Failure.UNAVAILABLE)) {
                retry(node);
            } else if (sent.hasOrigin()) {
                // Nobody leads term zero.
                inquiry = sent.getBasis().getTerm() == 0
                        ? null
                        : sent.toBuilder().setOutcome(true).build();
                retry(node);
            } else {
                route.missedBy(node);
                failInDoubt();
            }
        }

        private void giveUp(String reason) {
            if (inquiry == null) {
                fail(Failure.UNAVAILABLE, reason);
            } else {
                failInDoubt();
            }
        }

        private void failInDoubt() {
            fail(
                    Failure.UNKNOWN,
                    "the leader of group %d did not answer, and may yet apply the command"
                            .formatted(request.getGroup()));
        }

        private void retry(String triedNode) {
            route.missedBy(triedNode);
            if (!route.parked().park(request.getSerializedSize(), () -> attempt(null))) {
                giveUp("too many requests are waiting for a leader of group " + request.getGroup());
            } else if (closed) {
                route.parked().wakeAll();
            }
        }

        private void fail(Failure failure, String message) {
            result.completeExceptionally(failure.because(message));
        }
    }
}
