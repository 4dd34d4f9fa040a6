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
    private volatile boolean freeOfDeletedRows;

    Recovery(Disk disk, Coordinator coordinator, Acceptor acceptor) {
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
        if (!freeOfDeletedRows) {
            // Rounds that counted on this node's lost promises and votes must fail, or show in the partners' feeds.
            fence(0);
            long ballot = coordinator.ballots().next() + FENCE_MARGIN;
            acceptor.raiseFloor(ballot);
            dropDeletedRows(fence(ballot));
            freeOfDeletedRows = true;
        }
        for (String partner : coordinator.partners()) {
            FeedReader feed = new FeedReader(disk, peers, partner);
            // To the very end: a key that is voted on meanwhile moves there.
            feed.readThrough(Long.MAX_VALUE, entries -> adopt(partner, feed.missed(entries)));
        }
        resume();
        LOG.info("The store has caught up with {}", coordinator.partners());
    }

    /** Takes the operator's word that the disk is no old copy, unless it is known to have started empty. */
    synchronized void vouch() {
        if (disk.index().state().getStartedEmpty()) {
            LOG.warn("The store's disk started empty, so it must hear from {} in any case", coordinator.partners());
        } else if (!isCaughtUp()) {
            freeOfDeletedRows = true;
            resume();
            LOG.warn("The store takes the operator's word that its disk has lost nothing");
        }
    }

    private void resume() {
        acceptor.raiseFloor(coordinator.ballots().next());
        disk.writer().commit(batch -> {
            batch.advanceFeed();
            batch.state().setRecovering(false).setStartedEmpty(false);
        });
    }

    private Map<String, Response> fence(long ballot) {
        Replies replies = peers.askAll(
                coordinator.partners(), Request.newBuilder().setFence(ballot).build());
        replies.gather(coordinator.partners().size(), coordinator.timeout().toNanos());
        return replies.answers();
    }

    /** Scans every row, but only if the disk is older than a tombstone that has been purged. */
    private void dropDeletedRows(Map<String, Response> partners) {
        Index index = disk.index();
        if (partners.entrySet().stream()
                .noneMatch(partner -> partner.getValue().getPurgedThrough() > index.cursorInto(partner.getKey()))) {
            return;
        }
        List<Map.Entry<String, Row>> rows = index.rows("", "", Placement.BATCH_KEYS);
        while (!rows.isEmpty()) {
            coordinator
                    .placement()
                    .inBatches(rows, Map.Entry::getKey, (holders, batch) -> dropDeleted(holders, batch, partners));
            rows = index.rows("", rows.getLast().getKey(), Placement.BATCH_KEYS);
        }
        // This node never had those tombstones, but must still warn a partner that comes back older than they are.
        disk.writer().commit(batch -> batch.state().setPurgedThrough(batch.advanceFeed()));
    }

    // A row was deleted if no partner has it though one has followed the feed past it. Any other may be the last copy.
    private void dropDeleted(List<String> holders, List<Map.Entry<String, Row>> rows, Map<String, Response> partners) {
        List<String> others = holders.stream().filter(partners::containsKey).toList();
        long followedThrough = others.stream()
                .mapToLong(other -> requireNonNull(partners.get(other)).getCursor())
                .max()
                .orElse(0);
        List<Response> answers = peers.askAll(others, inspect(Lists.transform(rows, Map.Entry::getKey)))
                .gather(others.size(), Long.MAX_VALUE);
        disk.writer().commit(batch -> {
            for (int position = 0; position < rows.size(); position++) {
                long sequence = rows.get(position).getValue().getSequence();
                if (sequence <= followedThrough
                        && Tally.of(answers, position, 1).latest().getBallot() == 0) {
                    batch.forget(rows.get(position).getKey(), sequence);
                }
            }
        });
    }

    private void adopt(String partner, List<String> keys) {
        if (keys.isEmpty()) {
            return;
        }
        List<Vote> votes = peers.ask(partner, inspect(keys)).getVotesList();
        disk.writer().commit(batch -> {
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

    private static Request inspect(List<String> keys) {
        return Request.newBuilder()
                .setInspect(Keys.newBuilder().addAllKeys(keys))
                .build();
    }

    private static void require(boolean ready) {
        if (!ready) {
            throw Failure.UNAVAILABLE.because("catching up after a restart");
        }
    }
}
