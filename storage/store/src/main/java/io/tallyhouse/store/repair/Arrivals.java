package io.tallyhouse.store.repair;

import com.google.common.collect.Maps;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.disk.Index;
import io.tallyhouse.store.disk.IndexBatch;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.format.Feed;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Copies the older votes of groups that this node is joining, and tells when a moving group no longer needs the node
 * that is leaving it. Newer votes come to a newcomer as to any holder.
 */
public final class Arrivals {
    /** @param firstHead where the source's feed ended when the pass began */
    private record Position(long cursor, long firstHead) {}

    private final StoreDisk disk;
    private final Coordinator coordinator;
    private final Holdings holdings;
    private final Repairer repairer;
    private final RuinedObjects ruined;
    private final Map<String, Position> positions = new HashMap<>();
    /** The groups of the present pass, with their epochs. */
    private Map<Integer, Long> pass = Map.of();

    private volatile Map<Integer, Long> complete = Map.of();

    public Arrivals(
            StoreDisk disk, Coordinator coordinator, Holdings holdings, Repairer repairer, RuinedObjects ruined) {
        this.ruined = ruined;
        this.disk = disk;
        this.coordinator = coordinator;
        this.holdings = holdings;
        this.repairer = repairer;
    }

    /** By moving group: the epoch in which this node has all of its rows, and the bytes that can be had. */
    public Map<Integer, Long> complete() {
        return complete;
    }

    /** Throws if a source does not answer or the placement changes; the next call goes on from there. */
    public void copyRows() {
        Placement placement = holdings.aligned();
        pass = Map.copyOf(Maps.filterEntries(
                pass, group -> placement.holders(group.getKey()).epoch() == group.getValue()));
        if (pass.isEmpty()) {
            pass = Maps.toMap(
                    holdings.incomplete(), group -> placement.holders(group).epoch());
            positions.clear();
        }
        List<String> sources = pass.keySet().stream()
                .flatMap(group -> placement.holders(group).sources().stream())
                .distinct()
                .toList();
        sources.forEach(source -> readToTheEnd(placement, source));
        // If a source comes back with an old disk, it is this cursor that shows it which rows were deleted.
        if (!pass.isEmpty()
                && sources.stream()
                        .allMatch(source -> disk.index().cursorInto(source)
                                >= position(source).firstHead())) {
            holdings.commit(placement, this::endPass);
            pass = Map.of();
        }
    }

    public void review() {
        Placement placement = holdings.aligned();
        Set<Integer> incomplete = holdings.incomplete();
        Set<Integer> groups = IntStream.range(0, placement.assignments().size())
                .filter(group -> placement.assignments().get(group).isMoving()
                        && placement
                                .holders(group)
                                .target()
                                .contains(coordinator.peers().self())
                        && !incomplete.contains(group))
                .boxed()
                .collect(Collectors.toCollection(HashSet::new));
        for (Index.Wanted last = null; !groups.isEmpty(); ) {
            List<Index.Wanted> page = disk.index().wanted(last, Placement.BATCH_KEYS);
            if (page.isEmpty()) {
                break;
            }
            for (Index.Wanted wanted : page) {
                int group = placement.groupOf(wanted.key());
                if (groups.contains(group) && !ruined.canMove(placement, wanted.key())) {
                    groups.remove(group);
                }
            }
            last = page.getLast();
        }
        complete = Maps.toMap(groups, group -> placement.holders(group).epoch());
    }

    /** To the very end, since a key that is voted on meanwhile moves there. */
    private void readToTheEnd(Placement placement, String source) {
        for (boolean more = true; more; ) {
            Position from = position(source);
            Feed.Builder feed = Feed.newBuilder()
                    .setAfter(from.cursor())
                    .setThrough(Long.MAX_VALUE)
                    .addAllGroups(pass.keySet());
            Response page = coordinator
                    .peers()
                    .ask(
                            source,
                            Request.newBuilder()
                                    .setEpoch(placement.version())
                                    .setFeed(feed)
                                    .build());
            repairer.repair(page.getEntriesList());
            positions.put(
                    source, new Position(page.getReached(), from.cursor() == 0 ? page.getHead() : from.firstHead()));
            more = page.getMore();
        }
    }

    private Position position(String source) {
        return positions.getOrDefault(source, new Position(0, 0));
    }

    private void endPass(IndexBatch batch) {
        batch.changeTenures(tenures -> pass.keySet()
                .forEach(group -> tenures.putGroups(
                        group,
                        tenures.getGroupsOrThrow(group).toBuilder()
                                .setComplete(true)
                                .build())));
        // This node never had the purged tombstones, but must warn a partner that comes back older than they are.
        batch.state().setPurgedThrough(batch.advanceFeed());
    }
}
