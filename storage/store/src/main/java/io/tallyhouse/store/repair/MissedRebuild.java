package io.tallyhouse.store.repair;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.store.agreement.Acceptor;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.Holders;
import io.tallyhouse.store.agreement.PeerReplies;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.agreement.VoteTally;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.format.DiskState;
import io.tallyhouse.store.format.Report;
import io.tallyhouse.store.format.Response;
import io.tallyhouse.store.format.Row;
import io.tallyhouse.store.format.Standing;
import io.tallyhouse.store.format.Vote;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A rebuild gives up what only the unheard nodes had decided, however high its ballots are. So it begins a generation,
 * which such a node enters only once it has dropped the votes that would undo what was kept.
 */
record MissedRebuild(StoreDisk disk, Coordinator coordinator, Holdings holdings, Acceptor acceptor) {
    private static final Logger LOG = LoggerFactory.getLogger(MissedRebuild.class);

    static void enter(long generation, DiskState.Builder state) {
        state.setGeneration(Math.max(generation, state.getGeneration()));
    }

    void giveWayIfShownBy(Map<String, Report> first, PartnerPoller poller) {
        long generation =
                first.values().stream().mapToLong(Report::getGeneration).reduce(0, Math::max);
        if (disk.index().state().getGeneration() >= generation) {
            return;
        }
        Map<String, Report> reports = poller.completed(first);
        // The order itself may be on its way to the disk.
        if (Futures.await(acceptor.afterAdmittedVotes()).getGeneration() >= generation) {
            return;
        }
        Placement placement = holdings.aligned();
        Map<String, Report> well = Maps.filterValues(reports, report -> !report.getBadDisk());
        disk.index()
                .pagesOfRows()
                .forEach(page -> placement.inBatches(
                        page, Map.Entry::getKey, (holders, rows) -> drop(placement, holders, rows, well, generation)));
        // The cursors may be into the feeds of lost disks, and ahead of all that the new ones have.
        disk.writer()
                .commit(batch -> enter(
                        generation,
                        batch.state()
                                .clearCursors()
                                .setMissedThrough(batch.state().getLastSequence())));
        LOG.info("The store has given way to a rebuild that its disk took no part in");
    }

    private void drop(
            Placement placement,
            Holders holders,
            List<Map.Entry<String, Row>> rows,
            Map<String, Report> well,
            long generation) {
        List<String> others = holders.all().stream().filter(well::containsKey).toList();
        if (others.isEmpty()
                && holders.all().size() > 1
                && holders.all().contains(coordinator.peers().self())) {
            throw Failure.UNAVAILABLE.because("none of %s can say what a rebuild has kept".formatted(holders.all()));
        }
        PeerReplies replies = coordinator
                .peers()
                .askAll(others, StoreRecovery.inspect(placement, Lists.transform(rows, Map.Entry::getKey)));
        replies.gather(others.size(), Long.MAX_VALUE);
        Map<String, Response> answers = replies.answers();
        Set<String> intact = Maps.filterValues(well, report -> report.getStanding() != Standing.LOST)
                .keySet();
        boolean ofQuorum = holders.isQuorum(others::contains);
        disk.writer().commit(batch -> {
            for (int position = 0; position < rows.size(); position++) {
                int asked = position;
                Row row = rows.get(position).getValue();
                Map<String, Vote> theirs = Maps.transformValues(answers, answer -> answer.getVotes(asked));
                if (isGivenUp(row.getVote(), theirs.values(), ofQuorum)
                        || isReplacedSince(
                                generation,
                                row.getVote(),
                                Maps.filterKeys(theirs, intact::contains).values())) {
                    batch.forget(rows.get(position).getKey(), row.getSequence());
                }
            }
        });
    }

    /** A write may be the last copy, so it goes only if a quorum has another in its place. */
    private static boolean isGivenUp(Vote own, Collection<Vote> theirs, boolean ofQuorum) {
        return theirs.stream().allMatch(vote -> vote.getBallot() < own.getBallot())
                && (!own.hasWrite() || (ofQuorum && theirs.stream().allMatch(vote -> wouldDisplace(own, vote))));
    }

    /**
     * Or if another has been voted for since the rebuild, which votes again for all that it keeps. The silent holders
     * may have made a quorum for that one. An older vote may only be one that repair has yet to reach.
     */
    private static boolean isReplacedSince(long generation, Vote own, Collection<Vote> theirs) {
        return !theirs.isEmpty()
                && theirs.stream().allMatch(vote -> vote.getBallot() >= generation && wouldDisplace(own, vote));
    }

    private static boolean wouldDisplace(Vote own, Vote theirs) {
        return theirs.hasWrite()
                && theirs.getBallot() < own.getBallot()
                && !VoteTally.isFor(own, theirs.getWrite().getId());
    }
}
