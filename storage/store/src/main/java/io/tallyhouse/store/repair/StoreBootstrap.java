package io.tallyhouse.store.repair;

import com.google.common.collect.Maps;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.format.DiskState;
import io.tallyhouse.store.format.Report;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Tells a new cluster from one whose disks were emptied. A node that finds every disk blank lists their ids, and a disk
 * on that list has never voted, so it has lost nothing however late it starts.
 */
record StoreBootstrap(String self, DiskState state, Placement placement, Map<String, Report> reports) {
    /** The blank disks that the store was founded on, if this is one of them. */
    Optional<Map<String, Long>> founders() {
        if (state.getBlankId() == 0) {
            return Optional.empty();
        }
        for (Report report : reports.values()) {
            if (report.getFoundersOrDefault(self, 0) == state.getBlankId()) {
                return Optional.of(report.getFoundersMap());
            }
        }
        Map<String, Long> ids = new HashMap<>(Maps.transformValues(reports, Report::getBlankId));
        ids.put(self, state.getBlankId());
        ids.values().removeIf(id -> id == 0);
        return ids.keySet().containsAll(placement.members()) ? Optional.of(ids) : Optional.empty();
    }

    /** Two lists of one founding may differ, but they share a disk. A disk that joined later has no list. */
    static boolean areOfTwoStores(DiskState own, Report theirs) {
        return bothListFounders(own, theirs)
                && Collections.disjoint(
                        own.getFoundersMap().values(), theirs.getFoundersMap().values());
    }

    static boolean bothListFounders(DiskState own, Report theirs) {
        return own.getFoundersCount() > 0 && theirs.getFoundersCount() > 0;
    }

    /** Whether nothing so far shows that the store has been founded. */
    boolean isPossible() {
        return state.getBlankId() != 0
                && Maps.filterKeys(reports, placement.members()::contains).values().stream()
                        .allMatch(report -> report.getBlankId() != 0);
    }
}
