package io.tallyhouse.replication.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Lists;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Stoppage;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.raft.GroupContext;
import io.tallyhouse.replication.raft.LogPoints;
import io.tallyhouse.replication.raft.RaftGroup;
import io.tallyhouse.replication.raft.RemovedException;
import io.tallyhouse.replication.rows.RowStore;
import io.tallyhouse.replication.wire.Envelope;
import io.tallyhouse.replication.wire.Member;
import io.tallyhouse.replication.wire.Members;
import io.tallyhouse.replication.wire.Probe;
import io.tallyhouse.replication.wire.ReplicaState;
import io.tallyhouse.replication.wire.Standing;
import io.tallyhouse.transport.Service;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One opening of a replica's rows. Until it may run Raft, it probes its peers: to found the group, to find rows to
 * copy, or to recover. New rows or a new incarnation end the session. Use it on the group's loop.
 */
final class ReplicaSession {
    static final Duration RUNNING_ROUND = Duration.ofMillis(500);

    private static final Logger LOG = LoggerFactory.getLogger(ReplicaSession.class);
    private static final Duration WAITING_ROUND = Duration.ofMillis(100);

    private final Replica replica;
    private final GroupContext context;
    private final @Nullable StoredReplica stored;
    private final Copier copier;
    /** At any time in this run. The node may then have no cluster id yet, by which to refuse a stranger. */
    private final boolean wasOutdated;

    private final ReplicaRecovery recovery = new ReplicaRecovery();
    private final Standstill standstill;
    private volatile @Nullable RaftGroup raft;
    private List<Standing> lastAnswers = List.of();
    /** In the last round. Only answers to probes that were sent after that show all that the lost voter did. */
    private boolean foundPartnerLost;

    private boolean chosenOnceSound;

    private @Nullable CompletableFuture<Void> vouched;
    private boolean ended;
    /**
     * In this round of probes. A founder whose disk was emptied makes a new list on the word of that answer, so a list
     * that the round brings may be its old one.
     */
    private boolean answeredFounder;

    ReplicaSession(
            Replica replica, GroupContext context, @Nullable StoredReplica stored, Copier copier, boolean wasOutdated) {
        this.wasOutdated = wasOutdated;
        this.replica = replica;
        this.context = context;
        this.stored = stored;
        this.copier = copier;
        this.standstill = new Standstill(context);
    }

    void begin() {
        Standing own = standing();
        if (isSoleVoter(own) && Attendance.isBelowFloor(own)) {
            context.log().update(state -> state.setRecovering(true));
        }
        if (stored != null && stored.rows().isOutdated()) {
            LOG.info("Group {} has rows of an earlier release, and waits to learn whose are kept", context.group());
        } else if (stored != null && !context.log().state().getRecovering()) {
            run(stored);
        } else if (stored != null) {
            LOG.info("Group {} cannot prove its disk current, and waits to hear from its peers", context.group());
        }
        round();
    }

    /** Completes when the session's files are closed. */
    CompletableFuture<Void> end() {
        ended = true;
        raft().ifPresent(RaftGroup::stop);
        if (vouched != null) {
            vouched.completeExceptionally(Failure.UNAVAILABLE.because("the replica restarted; vouch for it again"));
        }
        return CompletableFuture.allOf(
                copier.cancel(),
                rows().map(rows -> rows.close(context.platform().disk())).orElse(completedFuture(null)));
    }

    /** From any thread. */
    Optional<RaftGroup> raft() {
        return Optional.ofNullable(raft);
    }

    /** From any thread. */
    Optional<RowStore> rows() {
        return Optional.ofNullable(stored).map(StoredReplica::rows);
    }

    void receive(String fromNode, Envelope envelope) {
        RaftGroup running = raft;
        if (running != null
                && stored != null
                && envelope.getGeneration() == stored.rows().applied().getGeneration()) {
            running.receive(fromNode, envelope);
            if (running.isSoleVoterBelowFloor()) {
                replica.reopenAfter(() -> {});
            } else if (envelope.getAppend().getCopyBelow() > running.commitIndex()
                    && envelope.getToIncarnation() == context.self().getIncarnation()) {
                copyFrom(fromNode);
            }
        }
    }

    Standing answer(String fromNode, Probe probe) {
        answeredFounder |= probe.getMayFound();
        if (probe.getHoldFrom() > 0) {
            context.log().hold(fromNode, probe.getHoldFrom());
        }
        if (raft != null) {
            raft.fence(probe.getFenceTerm());
        } else if (probe.getFenceTerm() > context.log().state().getTerm()) {
            context.log().update(state -> state.setTerm(probe.getFenceTerm()).clearVotedFor());
        }
        recordIfMadeUp();
        return standing();
    }

    StateMachine machine() {
        return context.machine();
    }

    CompletableFuture<Void> vouch() {
        if (stored == null) {
            return failedFuture(
                    Failure.UNAVAILABLE.because("this node has no rows of group " + context.group() + " to vouch for"));
        }
        if (standing().getKnownOld()) {
            return failedFuture(Failure.CONFLICT.because(
                    "this machine's memory shows that its disk is an old copy; run `tallyhouse rebuild` instead"));
        }
        if (vouched == null) {
            vouched = new CompletableFuture<>();
        }
        return vouched;
    }

    /** From any thread. */
    Optional<Stoppage> stoppage() {
        return standstill.reported();
    }

    /** Whether the group waits to go on from these rows of an earlier release until they have passed their check. */
    boolean isChosenOnceSound() {
        return chosenOnceSound;
    }

    /** Ends the session, and opens a new generation on these rows. */
    void rebuild(boolean resume) {
        Standing own = standing();
        Hearing heard = Hearing.of(own, lastAnswers);
        List<String> nodes = replica.nodes();
        Standing seed = heard.seed().filter(Standing::hasEffective).orElse(own);
        if (!seed.equals(own)) {
            throw Failure.CONFLICT.because("%s has a better copy on %s; ask for the plan again"
                    .formatted(Hearing.partName(context.group()), seed.getSelf().getNode()));
        }
        if (!own.getStopped() || heard.objectionTo(own).isPresent() || !heard.hasMajorityOf(nodes)) {
            throw Failure.CONFLICT.because(Hearing.partName(context.group()) + " has changed; ask for the plan again");
        }
        LOG.warn("An operator rebuilds group {} from this node's copy", context.group());
        Reform reform = Reform.rebuilding(own, heard, nodes, context.platform().wallTimeMs(), resume);
        if (stored == null) {
            replica.rebuildFromNothing(reform);
        } else {
            replica.reform(reform);
        }
    }

    Standing standing() {
        ReplicaState state = context.log().state();
        Standing.Builder standing = raft != null
                ? raft.standing().toBuilder()
                : Standing.newBuilder()
                        .setSelf(context.self())
                        .setHasHistory(state.getHasHistory())
                        .setTerm(state.getTerm())
                        .setFloor(state.getFloor())
                        .setRecovering(state.getRecovering());
        if (raft == null && stored != null) {
            stored.describe(standing);
        }
        rows().map(RowStore::applied)
                .ifPresent(applied ->
                        standing.setGeneration(applied.getGeneration()).setWallTimeMs(applied.getWallTimeMs()));
        return standing.setHeardCommitted(state.getHeardCommitted())
                .setKnownOld(state.getKnownOld() && Attendance.isInDoubt(standing.build()))
                .setStopped(stoppage().isPresent())
                .setDamaged(replica.isDamaged())
                .setMendable(replica.isMendable())
                .setOutdated(rows().map(RowStore::isOutdated).orElse(false))
                .build();
    }

    /** Done before anyone hears that an old disk has caught up, so that its next reboot is a mere reboot. */
    private void recordIfMadeUp() {
        if (context.log().state().getKnownOld() && !standing().getKnownOld()) {
            context.log().update(madeUp -> madeUp.setKnownOld(false));
        }
    }

    /** A voter that has a leader and no earlier incarnation to replace has nothing to ask. */
    private void round() {
        if (ended) {
            return;
        }
        recordIfMadeUp();
        Standing own = standing();
        Members members = own.getCommitted();
        if (raft().flatMap(RaftGroup::leader).isPresent()
                && members.getVotersList().contains(own.getSelf())
                && MemberPlan.replacing(context.group(), own.getSelf(), members).isMet(members)
                && copier.holdFrom() == 0
                && vouched == null) {
            standstill.end();
            foundPartnerLost = false;
            context.loop().schedule(this::round, RUNNING_ROUND);
            return;
        }
        answeredFounder = false;
        Probe probe = context.probe()
                .setMayFound(ReplicaBootstrap.mayFound(own, replica.nodes()))
                .setHoldFrom(copier.holdFrom())
                .setFenceTerm(raft == null ? recovery.fenceTerm() : 0)
                .build();
        var _ = Probes.ask(context.transport(), worthAsking(own), probe)
                .thenAccept(answers -> context.loop().execute(() -> {
                    if (!ended) {
                        context.loop().schedule(this::round, isWaiting(answers) ? WAITING_ROUND : RUNNING_ROUND);
                        heard(answers);
                    }
                }));
    }

    /** A round lasts until its slowest answer, and a machine that is gone for good would cost it the whole timeout. */
    private List<String> worthAsking(Standing own) {
        List<String> out = Lists.transform(own.getEffective().getOutList(), Member::getNode);
        return replica.peers(own).stream()
                .filter(node -> !out.contains(node) || context.transport().isConnected(node))
                .toList();
    }

    /** For rows, for witnesses, or to be made a voter. */
    private boolean isWaiting(List<Standing> answers) {
        return raft == null
                || answers.stream()
                        .anyMatch(answer -> answer.getLeads()
                                && answer.getCommitted().getLearnersList().contains(context.self()));
    }

    private void heard(List<Standing> all) {
        Standing own = standing();
        List<Standing> answers = all.stream()
                .filter(answer -> !Upgrade.mayBeOfAnotherCluster(answer, own, wasOutdated))
                .toList();
        replica.learnPeers(answers);
        lastAnswers = answers;
        long generation = Hearing.of(own, answers).highestGeneration();
        if (stored != null && own.getGeneration() < generation) {
            LOG.warn("Group {} was rebuilt without this node's rows, which are set aside", context.group());
            replica.abandonRows();
        } else {
            heardInGeneration(
                    own,
                    answers.stream()
                            .filter(answer -> !answer.hasEffective() || answer.getGeneration() == generation)
                            .toList());
        }
    }

    private void heardInGeneration(Standing own, List<Standing> answers) {
        Hearing heard = Hearing.of(own, answers);
        boolean hasLostEveryCopy = heard.best().isEmpty() && replica.groupHasRun();
        List<String> silentHosts =
                raft == null && stored != null ? heard.silentHostsOfSoleVoter(replica.nodes()) : List.of();
        // An upgrade needs every voter, whatever is vouched for.
        Optional<Stoppage> found = heard.stoppage(context.group());
        found.filter(stoppage -> stoppage.cause() == Stoppage.Cause.MAJORITY_LOST)
                .or(() -> new Upgrade(heard).stoppage(context.group()))
                .or(() -> found)
                .or(() -> waitingFor(silentHosts))
                .or(() -> hasLostEveryCopy
                        ? Optional.of(heard.withoutAnyCopy(context.group(), replica.nodes()))
                        : Optional.empty())
                .ifPresentOrElse(standstill::found, standstill::end);
        Optional<Standing> leader = heard.leader();
        boolean partnerWasLost = foundPartnerLost;
        foundPartnerLost = stored != null && leader.isEmpty() && heard.isPairWithLostVoter();
        if (stored == null) {
            ReplicaBootstrap.founders(own, replica.nodes(), answers)
                    .filter(_ -> !answeredFounder && !hasLostEveryCopy)
                    .ifPresentOrElse(
                            replica::found,
                            () -> leader.or(() -> needsVote(own, answers))
                                    .ifPresent(
                                            source -> copyFrom(source.getSelf().getNode())));
        } else if (answers.stream().anyMatch(answer -> showsRemoval(own, answer.getCommitted()))) {
            replica.stopped(this, new RemovedException());
        } else if (!silentHosts.isEmpty() && vouched == null) {
            LOG.debug("Group {} waits for {}", context.group(), silentHosts);
        } else if (own.getOutdated()) {
            upgrade(stored, own, new Upgrade(heard));
        } else if (raft == null && isSoleVoter(own) && heard.hasVoterAhead(own)) {
            // A sole voter leads without an election, so no floor could hold it back. It runs once it has later
            // members.
            heard.best()
                    .filter(source -> source.getCommitIndex() > own.getCommitIndex())
                    .ifPresent(source -> copyFrom(source.getSelf().getNode()));
        } else if (vouched != null) {
            LOG.warn("An operator vouched for the disk of group {}", context.group());
            resume(stored, ReplicaRecovery.vouched(own, answers));
            CompletableFuture<Void> done = vouched;
            vouched = null;
            context.log().afterSync(() -> done.complete(null));
        } else if (raft == null) {
            recovery.judge(own, answers).ifPresent(verdict -> resume(stored, verdict));
        } else if (leader.isPresent()) {
            takePlace(leader.get());
        } else if (partnerWasLost && foundPartnerLost && heard.provesWhole(own)) {
            LOG.warn("The other voter of group {} has lost its disk; this one has every command", context.group());
            replica.reform(Reform.replacingLostVoter(own, context.log().state(), heard));
        } else {
            unblockElection(raft, stored, own, answers);
        }
    }

    private static boolean isSoleVoter(Standing own) {
        return own.getEffective().getVotersList().equals(List.of(own.getSelf()));
    }

    private Optional<Stoppage> waitingFor(List<String> silent) {
        return silent.isEmpty()
                ? Optional.empty()
                : Optional.of(new Stoppage(
                        Hearing.partName(context.group()),
                        Stoppage.Cause.WITNESSES_SILENT,
                        silent,
                        List.of(context.transport().self())));
    }

    /** A source that is behind these rows soon passes them, and until then its copy would take them back. */
    private void upgrade(StoredReplica from, Standing own, Upgrade upgrade) {
        if (vouched != null
                && stoppage().isPresent()
                && upgrade.stoppage(context.group()).isPresent()) {
            vouched.completeExceptionally(Failure.CONFLICT.because(
                    "an upgrade needs every voter of %s; start them, or run `tallyhouse rebuild`"
                            .formatted(Hearing.partName(context.group()))));
            vouched = null;
        }
        boolean chosen = upgrade.chooses(own.getSelf());
        // Nobody could copy damaged rows. Passing over them instead could let two replicas choose themselves.
        chosenOnceSound =
                chosen && !replica.isKnownSound() && own.getEffective().getVotersCount() > 1;
        if (chosen && !chosenOnceSound) {
            LOG.info("Group {} goes on from this node's rows", context.group());
            from.rows().choose();
            if (!own.getRecovering()) {
                run(from);
            }
        } else {
            upgrade.source()
                    .filter(source -> source.getCommitIndex() >= own.getCommitIndex())
                    .ifPresent(source -> copyFrom(source.getSelf().getNode()));
        }
    }

    private void unblockElection(RaftGroup running, StoredReplica from, Standing own, List<Standing> answers) {
        // MicroRaft refuses a pre-vote from an earlier term, and the refusal does not move the asker on.
        answers.forEach(answer -> running.fence(answer.getTerm()));
        // The floor may be an entry that was never committed, on a disk that has been lost since.
        if (Attendance.isBelowFloor(own)) {
            ReplicaRecovery.weigh(own, answers)
                    .filter(verdict -> LogPoints.ORDER.compare(verdict.floor(), own.getFloor()) < 0)
                    .ifPresent(verdict -> resume(from, verdict));
        }
    }

    /** A founder or a new partner that has no rows yet may be the vote without which there can be no leader to copy from. */
    private static Optional<Standing> needsVote(Standing own, List<Standing> answers) {
        return answers.stream()
                .filter(answer -> answer.getCommitted().getVotersList().contains(own.getSelf()))
                .max(Comparator.comparingLong(Standing::getCommitIndex));
    }

    private static boolean showsRemoval(Standing own, Members committed) {
        return committed.getIndex() > own.getEffective().getIndex()
                && MemberPlan.everyone(own.getEffective()).anyMatch(own.getSelf()::equals)
                && MemberPlan.everyone(committed).noneMatch(own.getSelf()::equals);
    }

    private void takePlace(Standing leader) {
        MemberPlan.replacing(context.group(), context.self(), leader.getCommitted())
                .nextStep(leader)
                .ifPresent(step -> {
                    var _ = context.transport()
                            .call(leader.getSelf().getNode(), Service.PROPOSAL, step.toByteString(), RUNNING_ROUND);
                });
    }

    /** A vote for itself stands for whichever vote it may have cast in that term. */
    private void resume(StoredReplica from, ReplicaRecovery.Verdict verdict) {
        context.log().update(state -> state.setFloor(verdict.floor()).setHeardCommitted(verdict.committedIndex()));
        if (raft == null) {
            Member self = context.self();
            context.log()
                    .update(state ->
                            state.setRecovering(false).setTerm(verdict.term()).setVotedFor(self));
            run(from);
        }
    }

    private void run(StoredReplica from) {
        context.log().takeIntoUse();
        RaftGroup group = new RaftGroup(
                context, from.rows(), from.tail(), replica.nodes().getFirst(), cause -> replica.stopped(this, cause));
        raft = group;
        group.start();
    }

    /** Entries that arrived meanwhile may have taken the rows past the copy, which would then take them back. */
    private void copyFrom(String source) {
        boolean started = copier.start(source, index -> {
            Standing own = standing();
            if (stored == null
                    || own.getCommitIndex() < index
                    || (own.getOutdated() && own.getCommitIndex() == index)) {
                replica.installIncoming();
            }
        });
        // By the next round, a busy peer may have dropped entries that follow the copy.
        if (started) {
            Probe hold = context.probe().setHoldFrom(copier.holdFrom()).build();
            var _ = Probes.ask(context.transport(), replica.peers(standing()), hold);
        }
    }
}
