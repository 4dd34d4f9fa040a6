package io.tallyhouse.replication.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.rows.RowStore;
import io.tallyhouse.replication.wire.Applied;
import io.tallyhouse.replication.wire.Entry;
import io.tallyhouse.replication.wire.LeaderRequest;
import io.tallyhouse.replication.wire.LogPoint;
import io.tallyhouse.replication.wire.Member;
import io.tallyhouse.replication.wire.MemberChange;
import io.tallyhouse.replication.wire.Members;
import io.tallyhouse.replication.wire.Reply;
import io.tallyhouse.replication.wire.Standing;
import io.tallyhouse.runtime.scheduler.Payer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the requests that only a leader can serve, from any thread, and works through them on the group's loop. */
final class LeaderDesk {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderDesk.class);

    private final GroupContext context;
    private final RaftNodeImpl node;
    private final RowStore rows;
    private final Followers followers;
    private final Feeds feeds;
    private final Supplier<Standing> standing;
    private final Proposals proposals;
    private final LinearizableReads queries;
    private final Handover handover;
    private final Absences absences;
    private final ForwardedReplies forwarded;
    private final AtomicBoolean woken = new AtomicBoolean();
    private final CompletableFuture<Reply> closed = new CompletableFuture<>();
    private int ledTerm;

    LeaderDesk(
            GroupContext context,
            RaftNodeImpl node,
            RowStore rows,
            ApplyQueue applying,
            Followers followers,
            Feeds feeds,
            ReadExecutor readers,
            Supplier<Standing> standing,
            Consumer<Throwable> halt) {
        this.context = context;
        this.node = node;
        this.rows = rows;
        this.followers = followers;
        this.feeds = feeds;
        this.standing = standing;
        LeaderClock clock = new LeaderClock(context, node.state(), rows);
        this.proposals = new Proposals(context, node, rows, applying, followers, clock, this::wake);
        this.queries = new LinearizableReads(context, node, rows, applying, readers, clock, halt);
        this.handover = new Handover(context, node, followers);
        this.forwarded = new ForwardedReplies(rows.applied().getIndex());
        this.absences = new Absences(context, node.state(), followers);
    }

    boolean leads() {
        return node.state().role() == RaftRole.LEADER && node.getStatus() != RaftNodeStatus.TERMINATED;
    }

    LogPoint basis() {
        Applied applied = rows.applied();
        return LogPoints.of(applied.getTerm(), applied.getIndex());
    }

    CompletableFuture<Reply> submit(LeaderRequest request) {
        return switch (request.getBodyCase()) {
            case COMMAND ->
                request.hasOrigin()
                                && request.getBasis().getTerm() < rows.applied().getTerm()
                        ? completedFuture(LeaderReplies.LAPSED)
                        : enqueue(proposals.queue(), request.getCommand(), request);
            case OUTCOME ->
                completedFuture(forwarded.outcome(
                        request.getOrigin(), request.getBasis(), node.state().term()));
            case QUERY ->
                queries.runIfConfirmed(request, payer(request))
                        .orElseGet(() -> enqueue(queries.queue(), request.getQuery(), request));
            case STANDING -> onLoop(this::rollCall);
            case CHANGE -> onLoop(() -> change(request.getChange()));
            case HAND_OVER_TO ->
                onLoop(() -> handover.begin(request.getHandOverTo()).whenComplete((_, _) -> wake()));
            case BODY_NOT_SET -> completedFuture(LeaderReplies.failure(Failure.UNSUPPORTED, "unknown kind of request"));
        };
    }

    /** MicroRaft is not reentrant, so its callbacks only ask for the work to be done later. */
    void wake() {
        if ((proposals.isReady() || !queries.queue().isEmpty()) && woken.compareAndSet(false, true)) {
            context.rounds().join(() -> {
                woken.set(false);
                work();
            });
        }
    }

    /** @param unfit another replica would serve better */
    void tick(boolean unfit, Duration leaderTimeout) {
        proposals.expire();
        queries.expire();
        if (context.disks().ownIsFull()
                && leads()
                && followers.room().compareTo(context.disks().own()) > 0) {
            followers.caughtUp().forEach(member -> {
                var _ = handover.begin(member.getNode());
            });
        }
        if (unfit && leads()) {
            handover.toAnyThatIsReady();
        }
        absences.tick();
        if (leads() && withoutMajority().compareTo(leaderTimeout) >= 0) {
            node.toFollower(node.state().term());
        }
        absences.toPutOut().ifPresent(this::putOut);
        work();
    }

    /** Zero unless it leads. */
    Duration withoutMajority() {
        return leads() ? absences.withoutMajority() : Duration.ZERO;
    }

    void committed(Entry entry, CompletableFuture<List<ByteString>> replies) {
        var _ = replies.thenAccept(results -> forwarded.applied(entry, results));
        proposals.committed(entry, replies);
    }

    void close() {
        proposals.close();
        queries.close();
        closed.complete(LeaderReplies.NOT_LEADER);
    }

    private void work() {
        if (!leads()) {
            proposals.queue().redirectAll();
            queries.queue().redirectAll();
        } else if (rows.applied().getTerm() == node.state().term()) {
            if (ledTerm != node.state().term()) {
                ledTerm = node.state().term();
                LOG.info("This node leads group {} in term {}", context.group(), ledTerm);
                context.metrics().counter("replication.elections").increment();
            }
            if (!handover.isUnderWay()) {
                proposals.appendNext();
            }
            queries.confirmWaiting();
            feeds.send();
        }
    }

    private CompletableFuture<Reply> enqueue(RequestQueue queue, ByteString payload, LeaderRequest request) {
        CompletableFuture<Reply> reply = queue.add(
                payload, payer(request), request.getOrigin(), request.getBasis().getTerm());
        wake();
        return reply;
    }

    private static Payer payer(LeaderRequest request) {
        return new Payer(request.getTenant(), request.getIsLong());
    }

    private CompletableFuture<Reply> onLoop(Supplier<CompletableFuture<Reply>> task) {
        return completedFuture(task)
                .thenComposeAsync(_ -> leads() ? task.get() : completedFuture(LeaderReplies.NOT_LEADER), context.loop())
                .applyToEither(closed, reply -> reply);
    }

    private CompletableFuture<Reply> rollCall() {
        CompletableFuture<List<Member>> present = followers.rollCall();
        feeds.callAll();
        return present.thenApply(this::report);
    }

    private Reply report(List<Member> caughtUp) {
        return leads() && !caughtUp.isEmpty()
                ? LeaderReplies.result(standing.get().toBuilder()
                        .clearCaughtUp()
                        .addAllCaughtUp(caughtUp)
                        .putAllLagEntries(followers.lagEntries())
                        .build()
                        .toByteString())
                : LeaderReplies.NOT_LEADER;
    }

    private void putOut(Member absent) {
        var _ = change(MemberChange.newBuilder()
                        .setKind(MemberChange.Kind.PUT_OUT)
                        .setMember(absent)
                        .setMembers(RaftModels.members(node.getCommittedMembers()))
                        .build())
                .thenAccept(reply -> {
                    if (reply.hasResult()) {
                        LOG.info(
                                "Group {} goes on without {}, until it has caught up",
                                context.group(),
                                absent.getNode());
                    }
                });
    }

    private CompletableFuture<Reply> change(MemberChange change) {
        Reply failed = LeaderReplies.failure(
                Failure.UNKNOWN, "the membership change of group " + context.group() + " was not confirmed");
        // With its own removal in its log it could not stand again, though that log may be the only one that can win.
        if (handover.isUnderWay()
                || change.getMember().equals(context.self())
                || !change.getMembers().equals(RaftModels.members(node.getCommittedMembers()))) {
            return completedFuture(failed);
        }
        // MicroRaft's own call refuses a third learner, and to add again a member that it started with.
        CompletableFuture<?> committed = node.replicate(RaftModels.operation(applied(change)));
        feeds.send();
        return committed.handle((_, problem) -> problem == null ? LeaderReplies.DONE : failed);
    }

    /** The change as the log holds it: with its result in place of the membership that it was planned on. */
    private static MemberChange applied(MemberChange change) {
        Predicate<Member> stays = Predicate.not(change.getMember()::equals);
        Members.Builder result = Members.newBuilder()
                .addAllVoters(change.getMembers().getVotersList().stream()
                        .filter(stays)
                        .toList())
                .addAllLearners(change.getMembers().getLearnersList().stream()
                        .filter(stays)
                        .toList())
                .addAllOut(
                        change.getMembers().getOutList().stream().filter(stays).toList());
        switch (change.getKind()) {
            case ADD_LEARNER -> result.addLearners(change.getMember());
            case PUT_OUT -> result.addLearners(change.getMember()).addOut(change.getMember());
            case PROMOTE -> result.addVoters(change.getMember());
            case GIVE_NOTICE -> result.addVoters(change.getMember()).addLeaving(change.getMember());
            case REMOVE, UNRECOGNIZED -> {}
        }
        return change.toBuilder().setMembers(result).build();
    }
}
