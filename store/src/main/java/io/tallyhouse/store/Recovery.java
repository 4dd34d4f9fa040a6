package io.tallyhouse.store;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.tallyhouse.model.Failure;
import io.tallyhouse.store.format.Keys;
import io.tallyhouse.store.format.Proposal;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import io.tallyhouse.store.format.Row;
import io.tallyhouse.store.format.Vote;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings back a node that may have lost writes. A majority that it was part of has one other member, so it must hear
 * from all its partners; they answer even while they recover themselves. It copies only votes, and bytes follow.
 */
final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
    /** Covers ballots that only this node had heard of, drawn from a clock a little ahead of all the partners'. */
    private static final long FENCE_MARGIN = BallotClock.SECOND;

    private final Disk disk;
    private final Coordinator coordinator;
    private final Peers peers;
    private final Acceptor acceptor;
    private final Holdings holdings;
    private volatile boolean freeOfDeletedRows;
    /** The version of the placement whose partners have been fenced. */
    private long fencedIn;

    Recovery(Disk disk, Coordinator coordinator, Acceptor acceptor, Holdings holdings) {
        this.holdings = holdings;
        this.disk = disk;
        this.coordinator = coordinator;
        this.peers = coordinator.peers();
        this.acceptor = acceptor;
        this.freeOfDeletedRows = isCaughtUp();
    }

    boolean isCaughtUp() {
        return !disk.index().state().getRecovering();
    }

    void requireCaughtUp() {
        require(isCaughtUp());
    }

    /** Until then this node's feed could spread an object whose tombstones are gone. */
    void requireFreeOfDeletedRows() {
        require(freeOfDeletedRows);
    }

    /** Throws if a partner does not answer; the next call goes on from there. */
    synchronized void catchUp() {
        if (isCaughtUp()) {
            return;
        }
        Placement placement = holdings.aligned();
        Set<String> witnesses = placement.witnessesOf(peers.self());
        if (fencedIn != placement.version()) {
            // Rounds that counted on this node's lost promises and votes must fail, or show in the partners' feeds.
            fence(placement, 0);
            long ballot = coordinator.ballots().next() + FENCE_MARGIN;
            acceptor.raiseFloor(ballot);
            dropDeletedRows(placement, fence(placement, ballot));
            freeOfDeletedRows = true;
            fencedIn = placement.version();
        }
        for (String partner : witnesses) {
            // To the very end: a key that is voted on meanwhile moves there.
            new FeedReader(disk, peers, holdings, partner)
                    .readThrough(
                            placement,
                            Long.MAX_VALUE,
                            entries -> adopt(placement, partner, disk.index().missed(entries)));
        }
        resume(placement);
        LOG.info("The store has caught up with {}", witnesses);
    }

    /** Takes the operator's word that the disk is no old copy, unless it is known to have started empty. */
    synchronized void vouch() {
        holdings.enrol();
        if (disk.index().state().getStartedEmpty()) {
            LOG.warn("The store's disk started empty, so it must hear from {} in any case", coordinator.partners());
        } else if (!isCaughtUp()) {
            Placement placement = holdings.aligned();
            freeOfDeletedRows = true;
            resume(placement);
            LOG.warn("The store takes the operator's word that its disk has lost nothing");
        }
    }

    private void resume(Placement placement) {
        acceptor.raiseFloor(coordinator.ballots().next());
        holdings.commit(placement, batch -> {
            batch.advanceFeed();
            batch.state().setRecovering(false).setStartedEmpty(false);
        });
    }

    private Map<String, Response> fence(Placement placement, long ballot) {
        Set<String> witnesses = placement.witnessesOf(peers.self());
        Replies replies = peers.askAll(
                witnesses,
                Request.newBuilder()
                        .setEpoch(placement.version())
                        .setFence(ballot)
                        .build());
        replies.gather(witnesses.size(), coordinator.timeout().toNanos());
        return replies.answers();
    }

    /** Scans every row, but only if the disk is older than a tombstone that has been purged. */
    private void dropDeletedRows(Placement placement, Map<String, Response> partners) {
        Index index = disk.index();
        if (partners.entrySet().stream()
                .noneMatch(partner -> partner.getValue().getPurgedThrough() > index.cursorInto(partner.getKey()))) {
            return;
        }
        List<Map.Entry<String, Row>> rows = index.rows("", "", Placement.BATCH_KEYS);
        while (!rows.isEmpty()) {
            placement.inBatches(
                    rows, Map.Entry::getKey, (holders, batch) -> dropDeleted(placement, holders, batch, partners));
            rows = index.rows("", rows.getLast().getKey(), Placement.BATCH_KEYS);
        }
        // This node never had those tombstones, but must still warn a partner that comes back older than they are.
        disk.writer().commit(batch -> batch.state().setPurgedThrough(batch.advanceFeed()));
    }

    // A row was deleted if no partner has it though one has followed the feed past it. Any other may be the last copy.
    private void dropDeleted(
            Placement placement, Holders holders, List<Map.Entry<String, Row>> rows, Map<String, Response> partners) {
        List<String> others =
                holders.all().stream().filter(partners::containsKey).toList();
        // A newcomer's cursor has passed over rows that were not yet its to copy.
        long followedThrough = others.stream()
                .filter(holders.members()::contains)
                .mapToLong(other -> requireNonNull(partners.get(other)).getCursor())
                .max()
                .orElse(0);
        Replies replies = peers.askAll(others, inspect(placement, Lists.transform(rows, Map.Entry::getKey)));
        replies.gather(others.size(), Long.MAX_VALUE);
        disk.writer().commit(batch -> {
            for (int position = 0; position < rows.size(); position++) {
                long sequence = rows.get(position).getValue().getSequence();
                if (sequence <= followedThrough
                        && Tally.of(replies.answers(), position, holders)
                                        .latest()
                                        .getBallot()
                                == 0) {
                    batch.forget(rows.get(position).getKey(), sequence);
                }
            }
        });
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

    private static Request inspect(Placement placement, List<String> keys) {
        return Request.newBuilder()
                .setEpoch(placement.version())
                .setInspect(Keys.newBuilder().addAllKeys(keys))
                .build();
    }

    private static void require(boolean ready) {
        if (!ready) {
            throw Failure.UNAVAILABLE.because("catching up after a restart");
        }
    }
}
