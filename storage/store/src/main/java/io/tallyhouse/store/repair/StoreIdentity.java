package io.tallyhouse.store.repair;

import com.google.common.collect.Lists;
import io.tallyhouse.store.agreement.Peers;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.disk.Index;
import io.tallyhouse.store.format.Feed;
import io.tallyhouse.store.format.FeedEntry;
import io.tallyhouse.store.format.Report;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Standing;
import io.tallyhouse.store.format.Vote;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Tells a disk of another store where the lists of founders cannot. A cursor says that this disk has the partner's votes
 * up to there. One that was made in another store says so of objects that the disk has never seen.
 */
public final class StoreIdentity {
    private final Index index;
    private final Peers peers;
    private final Holdings holdings;
    private final PartnerPoller poller;
    private final Map<String, Long> passedRuns = new ConcurrentHashMap<>();

    public StoreIdentity(Index index, Peers peers, Holdings holdings, PartnerPoller poller) {
        this.index = index;
        this.peers = peers;
        this.holdings = holdings;
        this.poller = poller;
    }

    public void checkCurrentPartners() {
        admitsAll(poller.reports(), Standing.CURRENT);
    }

    /** Following a stranger's feed would move the cursor that gives it away. */
    public boolean hasAdmitted(String partner) {
        return passedRuns.containsKey(partner);
    }

    /** Checks those of this standing, once in each of their runs. One that fails counts as silent from then on. */
    boolean admitsAll(Map<String, Report> reports, Standing standing) {
        return reports.entrySet().stream()
                .filter(partner -> partner.getValue().getStanding() == standing)
                .allMatch(partner -> admits(partner.getKey(), partner.getValue()));
    }

    private boolean admits(String partner, Report report) {
        if (!StoreBootstrap.bothListFounders(index.state(), report)
                && !Long.valueOf(report.getRun()).equals(passedRuns.get(partner))
                && lacksAllOldestObjectsOf(partner)) {
            passedRuns.remove(partner);
            poller.disown(partner, report.getRun());
            return false;
        }
        passedRuns.put(partner, report.getRun());
        return true;
    }

    private boolean lacksAllOldestObjectsOf(String partner) {
        Placement placement = holdings.aligned();
        List<FeedEntry> followed = oldestFollowed(placement, partner);
        List<String> keys = Lists.transform(followed, FeedEntry::getKey);
        if (keys.isEmpty() || keys.stream().anyMatch(key -> index.row(key).hasVote())) {
            return false;
        }
        // Asked last, since this disk purges a tombstone only after the partner has it.
        List<Vote> votes =
                peers.ask(partner, StoreRecovery.inspect(placement, keys)).getVotesList();
        holdings.requireAligned(placement.version());
        return IntStream.range(0, keys.size())
                .anyMatch(position -> votes.get(position).hasWrite()
                        && votes.get(position).getBallot()
                                == followed.get(position).getBallot());
    }

    /** The cursor does not speak for groups that are still arriving here. */
    private List<FeedEntry> oldestFollowed(Placement placement, String partner) {
        Set<Integer> arriving = holdings.incomplete();
        long cursor = index.cursorInto(partner);
        if (cursor == 0) {
            return List.of();
        }
        Request firstPage = Request.newBuilder()
                .setEpoch(placement.version())
                .setFeed(Feed.newBuilder().setThrough(cursor))
                .build();
        return peers.ask(partner, firstPage).getEntriesList().stream()
                .filter(entry -> !arriving.contains(placement.groupOf(entry.getKey())))
                .toList();
    }
}
