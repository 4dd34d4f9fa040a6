package io.tallyhouse.store.repair;

import com.google.common.collect.Maps;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.store.agreement.Acceptor;
import io.tallyhouse.store.agreement.BallotClock;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.PeerReplies;
import io.tallyhouse.store.agreement.Peers;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.format.DiskState;
import io.tallyhouse.store.format.DiskStateOrBuilder;
import io.tallyhouse.store.format.Keys;
import io.tallyhouse.store.format.Pact;
import io.tallyhouse.store.format.Proposal;
import io.tallyhouse.store.format.Rebuild;
import io.tallyhouse.store.format.Report;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import io.tallyhouse.store.format.Standing;
import io.tallyhouse.store.format.Vote;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings back a node that may have lost writes, from the feeds of its {@link Witnesses}. They answer even while they
 * recover themselves. It copies only votes, and bytes follow.
 */
public final class StoreRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(StoreRecovery.class);
    /** Covers ballots that only this node had heard of, drawn from a clock a little ahead of all the partners'. */
    private static final long FENCE_MARGIN = BallotClock.SECOND;

    /** Why this node has had too few witnesses, and since when. */
    public record Wait(long sinceNanos, List<String> silent, List<String> lost) {}

    private record Fenced(long placementVersion, Set<String> partners) {}

    private final StoreDisk disk;
    private final Coordinator coordinator;
    private final Peers peers;
    private final Acceptor acceptor;
    private final Holdings holdings;
    private final PartnerPoller poller;
    private final StoreIdentity identity;
    private final Set<String> examinedBy = ConcurrentHashMap.newKeySet();
    private volatile boolean freeOfDeletedRows;
    private volatile @Nullable Wait wait = new Wait(System.nanoTime(), List.of(), List.of());
    private volatile @Nullable Rebuild ordered;

    private Fenced fenced = new Fenced(0, Set.of());

    public StoreRecovery(
            StoreDisk disk,
            Coordinator coordinator,
            Acceptor acceptor,
            Holdings holdings,
            PartnerPoller poller,
            StoreIdentity identity) {
        this.identity = identity;
        this.holdings = holdings;
        this.disk = disk;
        this.coordinator = coordinator;
        this.peers = coordinator.peers();
        this.acceptor = acceptor;
        this.poller = poller;
        this.freeOfDeletedRows = isCaughtUp();
    }

    static Request inspect(Placement placement, List<String> keys) {
        return Request.newBuilder()
                .setEpoch(placement.version())
                .setInspect(Keys.newBuilder().addAllKeys(keys))
                .build();
    }

    public boolean isCaughtUp() {
        return !disk.index().state().getRecovering();
    }

    public void requireCaughtUp() {
        require(isCaughtUp());
    }

    /** Until then this node's feed could spread an object whose tombstones are gone. */
    public void requireFreeOfDeletedRows() {
        require(freeOfDeletedRows);
    }

    public Optional<Wait> waiting() {
        return isCaughtUp() ? Optional.empty() : Optional.ofNullable(wait);
    }

    /** The partners whose cursors this disk has been held against. */
    public Set<String> examinedBy() {
        return Set.copyOf(examinedBy);
    }

    /** Returns if there are too few witnesses, and throws if one fails; the next call goes on from there. */
    public synchronized void catchUp() {
        Map<String, Report> reports = poller.reports();
        if (ordered == null) {
            new MissedRebuild(disk, coordinator, holdings, acceptor).giveWayIfShownBy(reports, poller);
        }
        if (isCaughtUp()) {
            return;
        }
        Placement placement = holdings.aligned();
        reports.forEach(this::examine);
        DiskState state = disk.index().state();
        StoreBootstrap founding = new StoreBootstrap(peers.self(), state, placement, reports);
        Optional<Map<String, Long>> founders = founding.founders();
        if (founders.isPresent()) {
            resume(placement, next -> next.putAllFounders(founders.get()));
            return;
        }
        Rebuild rebuild = ordered;
        Witnesses witnesses = rebuild == null
                ? Witnesses.choose(
                        peers.self(), state, placement, Maps.filterValues(reports, report -> !report.getBadDisk()))
                : Witnesses.allBut(Set.copyOf(rebuild.getUnheardList()), peers.self(), state, placement, reports);
        if (witnesses.areComplete()) {
            wait = null;
            recoverFrom(placement, witnesses, rebuild);
        } else {
            Wait before = wait;
            wait = new Wait(
                    before == null ? System.nanoTime() : before.sinceNanos(),
                    witnesses.silent(),
                    founding.isPossible() ? List.of() : witnesses.lost());
        }
    }

    /** So that the record of a rebuild or a vouch outlives the disks that it was given to. Only once caught up. */
    public void learnOfWords() {
        Map<String, Report> reports = poller.reports();
        if (wordMissedBy(disk.index().state(), reports) > 0) {
            disk.writer().commit(batch -> inheritWord(batch.state(), reports));
        }
    }

    /** Takes the operator's word that the disk is no old copy, unless it is known to have lost data. */
    public synchronized void vouch() {
        holdings.enrol();
        if (disk.index().state().getLost()) {
            LOG.warn("The store's disk is known to be empty or old, so nobody can vouch for it");
        } else if (!isCaughtUp()) {
            resume(
                    holdings.aligned(),
                    state -> beUnsure(state.setOwesGeneration(peers.gate().has(Change.VOUCH_GENERATIONS))));
            LOG.warn("The store takes the operator's word that its disk has lost nothing");
        }
    }

    /** Takes the operator's word that the copies which are left will do. */
    public void rebuild(Rebuild order) {
        coordinator.ballots().observe(order.getBallot());
        var _ = disk.writer().submit(0, batch -> MissedRebuild.enter(order.getBallot(), batch.state()));
        if (!isCaughtUp()) {
            ordered = order;
            LOG.warn("The store goes on from the copies that are left, on an operator's word");
        }
    }

    /** A partner that has read further in this node's feed than the disk has it shows the disk to be old. */
    private void examine(String partner, Report report) {
        DiskState state = disk.index().state();
        if (report.getCursor() > state.getLastSequence() && (!state.getLost() || state.getBlankId() != 0)) {
            disk.writer().commit(batch -> batch.state().setLost(true).clearBlankId());
            LOG.warn("The store's disk is empty or old: {} has seen writes that it lacks", partner);
        }
        examinedBy.add(partner);
    }

    private void recoverFrom(Placement placement, Witnesses witnesses, @Nullable Rebuild rebuild) {
        Map<String, Report> copied = witnesses.copied();
        Map<String, Report> intact = Maps.filterValues(copied, report -> report.getStanding() != Standing.LOST);
        long generation = disk.index().state().getGeneration();
        // A witness that has missed a rebuild gives way to it first.
        if (!identity.admitsAll(copied, Standing.CURRENT)
                || (rebuild == null
                        && copied.values().stream().anyMatch(report -> report.getGeneration() < generation))) {
            return;
        }
        long missedWord = wordMissedBy(disk.index().state(), copied);
        Fenced needed =
                new Fenced(placement.version(), Set.copyOf(witnesses.fenced().keySet()));
        if (!fenced.equals(needed)) {
            // Rounds that counted on this node's lost promises and votes must fail, or show in the partners' feeds.
            fence(needed, 0);
            long ballot = coordinator.ballots().next() + FENCE_MARGIN;
            acceptor.raiseFloor(ballot);
            Map<String, Response> fences = Maps.filterKeys(fence(needed, ballot), copied::containsKey);
            new PurgedRows(disk, peers, placement, fences, intact.keySet(), missedWord).dropAll();
            freeOfDeletedRows = true;
            fenced = needed;
        }
        // These serve their feeds only once they have come as far.
        if (!identity.admitsAll(copied, Standing.DOUBTED)) {
            return;
        }
        for (String partner : copied.keySet()) {
            new FeedReader(disk, peers, holdings, partner)
                    .readPresentRows(
                            placement,
                            entries -> adopt(placement, partner, disk.index().missed(entries)));
        }
        Map<String, Report> afterwards = new HashMap<>();
        copied.forEach((partner, before) -> afterwards.put(partner, requireUnchanged(partner, before)));
        if (rebuild != null) {
            raiseWrites(placement, rebuild.getBallot());
        }
        resume(placement, state -> {
            List<Pact> absences = AbsenceRecords.inherited(
                    peers.self(), state.getPactsList(), intact, afterwards, state.getLastSequence());
            state.clearPacts().addAllPacts(absences);
            inheritWord(state, copied);
            if (rebuild != null) {
                MissedRebuild.enter(rebuild.getBallot(), state);
                beUnsure(state);
            }
        });
        LOG.info("The store has caught up with {}", copied.keySet());
    }

    /** The catalog may have gone back to when it listed these, so no tombstone that a disk brings later may outrank them. */
    private void raiseWrites(Placement placement, long ballot) {
        disk.index()
                .pagesOfRows()
                .forEach(page -> holdings.commit(
                        placement,
                        batch -> page.stream()
                                .filter(row -> row.getValue().getVote().hasWrite())
                                .forEach(row -> batch.vote(
                                        ballot,
                                        Proposal.newBuilder()
                                                .setKey(row.getKey())
                                                .setWrite(
                                                        row.getValue().getVote().getWrite())
                                                .setBytesMayFollow(true)
                                                .build()))));
    }

    /** Or the feed that was copied may not be that of the disk which was chosen. */
    private Report requireUnchanged(String partner, Report before) {
        Report now = peers.ask(partner, PartnerPoller.question()).getReport();
        if (now.getRun() != before.getRun()
                || (now.getStanding() == Standing.LOST && before.getStanding() != Standing.LOST)) {
            throw Failure.UNAVAILABLE.because(partner + " is no longer the witness that it was");
        }
        return now;
    }

    private void resume(Placement placement, Consumer<DiskState.Builder> change) {
        acceptor.raiseFloor(coordinator.ballots().next());
        holdings.commit(placement, batch -> {
            batch.advanceFeed();
            change.accept(batch.state().setRecovering(false).setLost(false).clearBlankId());
        });
        freeOfDeletedRows = true;
        ordered = null;
        wait = null;
    }

    private Map<String, Response> fence(Fenced whom, long ballot) {
        PeerReplies replies = peers.askAll(
                whom.partners(),
                Request.newBuilder()
                        .setEpoch(whom.placementVersion())
                        .setFence(ballot)
                        .build());
        replies.gather(whom.partners().size(), coordinator.timeout().toNanos());
        return replies.answers();
    }

    private void adopt(Placement placement, String partner, List<String> keys) {
        if (keys.isEmpty()) {
            return;
        }
        List<Vote> votes = peers.ask(partner, inspect(placement, keys)).getVotesList();
        holdings.commit(placement, batch -> {
            for (int position = 0; position < keys.size(); position++) {
                Vote vote = votes.get(position);
                Proposal.Builder proposal =
                        Proposal.newBuilder().setKey(keys.get(position)).setBytesMayFollow(true);
                if (vote.hasWrite()) {
                    proposal.setWrite(vote.getWrite());
                }
                coordinator.ballots().observe(vote.getBallot());
                batch.vote(vote.getBallot(), proposal.build());
            }
        });
    }

    /** The ballot up to which these partners are unsure, or zero if this disk knows that already. */
    private static long wordMissedBy(DiskStateOrBuilder state, Map<String, Report> reports) {
        return reports.values().stream()
                .mapToLong(Report::getUnsureThrough)
                .filter(ballot -> ballot > state.getUnsureThrough())
                .max()
                .orElse(0);
    }

    private void inheritWord(DiskState.Builder state, Map<String, Report> reports) {
        long ballot = wordMissedBy(state, reports);
        if (ballot > 0) {
            Set<String> awaited = new TreeSet<>(state.getAwaitedList());
            reports.values().forEach(report -> awaited.addAll(report.getAwaitedList()));
            awaited.retainAll(coordinator.partners());
            state.setUnsureThrough(ballot).clearAwaited().addAllAwaited(awaited);
        }
    }

    /** A node that was not heard may return with the last copy of a write, which repair must not take for abandoned. */
    private void beUnsure(DiskState.Builder state) {
        state.clearAwaited().addAllAwaited(coordinator.partners());
        state.setUnsureThrough(state.getLastSequence() + FENCE_MARGIN);
    }

    private static void require(boolean ready) {
        if (!ready) {
            throw Failure.UNAVAILABLE.because("catching up after a restart");
        }
    }
}
