package io.tallyhouse.store.repair;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.tallyhouse.membership.Assignment;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.disk.IndexBatch;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.format.Tenure;
import io.tallyhouse.store.format.Tenures;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Holds what the disk has against what the map gives this node, and lets it answer only where the two agree. */
public final class Holdings {
    private final StoreDisk disk;
    private final Coordinator coordinator;
    private final String self;

    public Holdings(StoreDisk disk, Coordinator coordinator) {
        this.disk = disk;
        this.coordinator = coordinator;
        this.self = coordinator.peers().self();
    }

    /** For a vote or a look-up. A sender in another epoch counts other quorums, and sends again once the maps agree. */
    public void requireHeld(List<String> keys, long epoch) {
        Placement placement = coordinator.placement();
        Tenures tenures = disk.index().tenures();
        for (String key : keys) {
            int group = placement.groupOf(key);
            if (placement.holders(group).epoch() != epoch || !isHeld(placement, group, tenures)) {
                throw moving();
            }
        }
    }

    /** For a request about the whole disk. Returns the placement, which has this version. */
    public Placement requireAligned(long version) {
        Placement placement = coordinator.placement();
        Tenures tenures = disk.index().tenures();
        if (placement.version() != version
                || !groupsOf(placement).allMatch(group -> isHeld(placement, group, tenures))) {
            throw moving();
        }
        return placement;
    }

    Placement aligned() {
        return requireAligned(coordinator.placement().version());
    }

    /** Commits what was learned under {@code placement}, unless that has been superseded. */
    void commit(Placement placement, Consumer<IndexBatch> action) {
        AtomicBoolean done = new AtomicBoolean();
        disk.writer().commit(batch -> {
            if (coordinator.placement().version() == placement.version()) {
                action.accept(batch);
                done.set(true);
            }
        });
        if (!done.get()) {
            throw moving();
        }
    }

    /** Records the groups that this node has joined. One with rows of an earlier stay waits for {@link Evictor}. */
    public void enrol() {
        Placement placement = coordinator.placement();
        Tenures known = disk.index().tenures();
        List<Integer> joined = groupsOf(placement)
                .filter(group -> !isHeld(placement, group, known) && !isLeft(placement, group, known))
                .boxed()
                .toList();
        if (known.getPlacementVersion() < placement.version()
                || (known.getPlacementVersion() == placement.version() && !joined.isEmpty())) {
            commit(
                    placement,
                    batch -> batch.changeTenures(tenures -> {
                        tenures.setPlacementVersion(placement.version());
                        joined.forEach(group -> tenures.putGroups(
                                group, enrol(placement.assignments().get(group), batch)));
                    }));
        }
    }

    /** The groups that may have rows here from a stay that has ended. */
    Set<Integer> left() {
        Placement placement = coordinator.placement();
        Tenures tenures = disk.index().tenures();
        return Set.copyOf(Sets.filter(tenures.getGroupsMap().keySet(), group -> isLeft(placement, group, tenures)));
    }

    /** The groups whose older votes this node has yet to copy. */
    Set<Integer> incomplete() {
        Set<Integer> groups = Maps.filterValues(disk.index().tenures().getGroupsMap(), tenure -> !tenure.getComplete())
                .keySet();
        return Set.copyOf(Sets.difference(groups, left()));
    }

    private Tenure enrol(Assignment group, IndexBatch batch) {
        boolean member = !group.isArriving(self);
        if (member) {
            // It became one with rows that this disk lacks, so the disk is empty or old, whatever anyone vouches.
            batch.state().setRecovering(true).setLost(true).clearCursors();
        }
        return Tenure.newBuilder()
                .setJoinedIn(joinedIn(group))
                .setComplete(member)
                .build();
    }

    private IntStream groupsOf(Placement placement) {
        return IntStream.range(0, placement.assignments().size())
                .filter(group -> placement.assignments().get(group).has(self));
    }

    private boolean isHeld(Placement placement, int group, Tenures tenures) {
        Assignment assignment = placement.assignments().get(group);
        Tenure tenure = tenures.getGroupsOrDefault(group, Tenure.getDefaultInstance());
        return tenures.getPlacementVersion() <= placement.version()
                && tenure.getJoinedIn() == joinedIn(assignment)
                && (tenure.getComplete() || assignment.isArriving(self));
    }

    /** A map that is older than the disk is no reason to drop anything. */
    private boolean isLeft(Placement placement, int group, Tenures tenures) {
        return tenures.getPlacementVersion() <= placement.version()
                && tenures.containsGroups(group)
                && tenures.getGroupsOrThrow(group).getJoinedIn()
                        != joinedIn(placement.assignments().get(group));
    }

    private long joinedIn(Assignment group) {
        return group.joinedIn().getOrDefault(self, -1L);
    }

    private static RequestException moving() {
        return Failure.UNAVAILABLE.because("the placement of objects is changing");
    }
}
