package io.tallyhouse.store.bucket;

import com.google.common.collect.Maps;
import io.tallyhouse.membership.Assignment;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.store.BucketException;
import io.tallyhouse.store.Concurrently;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.QuorumReader;
import io.tallyhouse.store.disk.Index;
import io.tallyhouse.store.disk.IndexBatch;
import io.tallyhouse.store.disk.Section;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.format.Report;
import io.tallyhouse.store.format.Standing;
import io.tallyhouse.store.format.Write;
import io.tallyhouse.store.repair.PartnerPoller;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a holder's jobs for the bucket share. */
public record BucketDuties(StoreDisk disk, Coordinator coordinator, PartnerPoller poller, BucketClient bucket) {
    public static final int REQUESTS_AT_ONCE = 16;

    /** The placement groups of which this node is the first member that is well. It is only waste if two think so. */
    Set<Integer> ownGroups() {
        String self = coordinator.peers().self();
        Set<String> well = Set.copyOf(Maps.filterValues(
                        poller.reports(), report -> report.getStanding() == Standing.CURRENT && !report.getBadDisk())
                .keySet());
        List<Assignment> groups = coordinator.placement().assignments();
        return IntStream.range(0, groups.size())
                .filter(group -> groups.get(group).members().stream()
                        .filter(member -> member.equals(self) || well.contains(member))
                        .limit(1)
                        .anyMatch(self::equals))
                .boxed()
                .collect(Collectors.toSet());
    }

    /** Among this node and its partners. */
    Set<String> nearlyFullNodes() {
        Set<String> nodes = new HashSet<>(
                Maps.filterValues(poller.reports(), Report::getNearlyFull).keySet());
        if (disk.space().isNearlyFull()) {
            nodes.add(coordinator.peers().self());
        }
        return nodes;
    }

    boolean haveObjectsMoved() {
        return disk.index().state().getMovedBytes() > 0
                || poller.reports().values().stream().anyMatch(Report::getHasMovedObjects);
    }

    CopyName nameOf(Index.Claim claim) {
        return CopyName.of(coordinator.placement(), claim);
    }

    /** The default write if the key holds none. */
    Write decided(String key) {
        return new QuorumReader(coordinator).decided(List.of(key)).getFirst().orElse(Write.getDefaultInstance());
    }

    /** Tests each claim of a section, and changes the index for those that pass. Then it throws the last failure. */
    void work(Section section, Predicate<Index.Claim> test, BiConsumer<IndexBatch, Index.Claim> change) {
        AtomicReference<@Nullable RequestException> failure = new AtomicReference<>();
        List<Index.Claim> page = disk.index().claims(section, null);
        for (;
                !page.isEmpty() && !Thread.currentThread().isInterrupted();
                page = disk.index().claims(section, page.getLast())) {
            Queue<Index.Claim> passed = new ConcurrentLinkedQueue<>();
            try {
                Concurrently.forEach(
                        page,
                        REQUESTS_AT_ONCE,
                        claim -> tolerating(failure, () -> {
                            if (test.test(claim)) {
                                passed.add(claim);
                            }
                        }));
            } finally {
                if (!passed.isEmpty()) {
                    disk.writer().commit(batch -> passed.forEach(claim -> change.accept(batch, claim)));
                }
            }
        }
        RequestException last = failure.get();
        if (last != null) {
            throw last;
        }
    }

    /** An object or a placement group that is in trouble must not hold up the others, but the bucket's is everyone's. */
    private static void tolerating(AtomicReference<@Nullable RequestException> noted, Runnable step) {
        try {
            step.run();
        } catch (RequestException failure) {
            if (BucketException.isCauseOf(failure)) {
                throw failure;
            }
            noted.set(failure);
        }
    }
}
