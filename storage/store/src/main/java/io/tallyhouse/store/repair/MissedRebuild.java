package io.tallyhouse.store.repair;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.tallyhouse.model.Futures;
import io.tallyhouse.store.agreement.Acceptor;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.Holders;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.agreement.VoteTally;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.format.DiskState;
import io.tallyhouse.store.format.Report;
import io.tallyhouse.store.format.Response;
import io.tallyhouse.store.format.Row;
import io.tallyhouse.store.format.Vote;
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
        Set<String> well =
                Maps.filterValues(reports, report -> !report.getBadDisk()).keySet();
        disk.index()
                .pagesOfRows()
                .forEach(page -> placement.inBatches(
                        page, Map.Entry::getKey, (holders, rows) -> drop(placement, holders, rows, well)));
        // The cursors may be into the feeds of lost disks, and ahead of all that the new ones have.
        disk.writer()
                .commit(batch -> enter(
                        generation,
                        batch.state()
                                .clearCursors()
                                .setMissedThrough(batch.state().getLastSequence())));
        LOG.info("The store has given way to a rebuild that its disk took no part in");
    }

    private void drop(Placement placement, Holders holders, List<Map.Entry<String, Row>> rows, Set<String> well) {
        List<String> others = holders.all().stream().filter(well::contains).toList();
        List<Response> answers = coordinator
                .peers()
                .askAll(others, StoreRecovery.inspect(placement, Lists.transform(rows, Map.Entry::getKey)))
                .gather(others.size(), Long.MAX_VALUE);
        boolean ofQuorum = holders.isQuorum(others::contains);
        disk.writer().commit(batch -> {
            for (int position = 0; position < rows.size(); position++) {
                int asked = position;
                Row row = rows.get(position).getValue();
                if (isGivenUp(row.getVote(), Lists.transform(answers, answer -> answer.getVotes(asked)), ofQuorum)) {
                    batch.forget(rows.get(position).getKey(), row.getSequence());
                }
            }
        });
    }

    /** A write may be the last copy, so it goes only if a quorum has another in its place. */
    private static boolean isGivenUp(Vote own, List<Vote> theirs, boolean ofQuorum) {
        return theirs.stream().allMatch(vote -> vote.getBallot() < own.getBallot())
                && (!own.hasWrite()
                        || (ofQuorum
                                && theirs.stream()
                                        .allMatch(vote -> vote.hasWrite()
                                                && !VoteTally.isFor(
                                                        vote, own.getWrite().getId()))));
    }
}
