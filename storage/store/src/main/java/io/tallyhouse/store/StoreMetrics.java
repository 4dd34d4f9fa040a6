package io.tallyhouse.store;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.search.Search;
import io.tallyhouse.runtime.FlushWatch;
import io.tallyhouse.runtime.tombstones.Tombstones;
import io.tallyhouse.store.bucket.BucketMover;
import io.tallyhouse.store.disk.Index;
import io.tallyhouse.store.disk.Packs;
import io.tallyhouse.store.disk.Section;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.format.FeedEntry;
import io.tallyhouse.store.repair.AbsenceRecords;
import io.tallyhouse.store.repair.Acknowledgements;
import io.tallyhouse.store.repair.TombstoneSweeper;
import java.time.InstantSource;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A holder's sizes, and its backlogs with the age of the oldest item in each. */
public final class StoreMetrics {
    private final MeterRegistry meters;
    private final InstantSource clock;

    StoreMetrics(MeterRegistry meters, InstantSource clock) {
        this.meters = meters;
        this.clock = clock;
    }

    void watch(StoreDisk disk, TombstoneSweeper sweeper) {
        Index index = disk.index();
        gauge("store.objects", Tags.empty(), () -> index.state().getObjects());
        gauge(
                "store.object.bytes",
                Tags.empty(),
                () -> index.state().getObjectBytes() - index.state().getMovedBytes());
        gauge("store.disk.full", Tags.empty(), () -> disk.space().isFull() ? 1 : 0);
        gauge("store.disk.failing", Tags.empty(), () -> disk.isWritable() ? 0 : 1);
        gauge(
                FlushWatch.GAUGE,
                Tags.of("of", "index"),
                () -> index.flushIsStuck(meters.config().clock().monotonicTime()) ? 1 : 0);
        FunctionCounter.builder(Tombstones.COUNTER, index, Index::skippedKeys)
                .tag("of", "index")
                .register(meters);
        gauge("store.tombstones", Tags.empty(), () -> index.state().getTombstones());
        age("store.tombstones", Tags.empty(), () -> sweeper.oldestTombstone().map(FeedEntry::getAtMs));
        gauge("store.copies.wanted", Tags.empty(), () -> index.state().getWanted());
        age("store.copies.wanted", Tags.empty(), index::oldestWantedMs);
        gauge(
                "store.pack.garbage.bytes",
                Tags.empty(),
                () -> disk.packs().uses().stream()
                        .mapToLong(Packs.Use::garbageBytes)
                        .sum());
        age("store.scrub", Tags.empty(), () -> Optional.of(index.state().getScrubEndedAtMs()));
    }

    void watchBucket(Index index, BucketMover mover) {
        gauge("store.bucket.bytes", Tags.empty(), () -> index.state().getMovedBytes());
        gauge("store.bucket.backlog.bytes", Tags.empty(), () -> index.state().getUnmovedBytes());
        age("store.bucket.backlog", Tags.empty(), mover::dueSinceMs);
    }

    /** Every node has the series that alerts name. */
    void watchNoBucket() {
        age("store.bucket.backlog", Tags.empty(), Optional::empty);
        meters.counter("store.bucket.failures");
        meters.counter("store.bucket.missing");
    }

    void watchStanding(Index index, BooleanSupplier caughtUp) {
        gauge("store.recovering", Tags.empty(), () -> caughtUp.getAsBoolean() ? 0 : 1);
        gauge(
                "store.pacts.settled",
                Tags.empty(),
                () -> index.state().getPactsList().stream()
                        .filter(AbsenceRecords::isSettled)
                        .count());
    }

    /** What a partner has yet to confirm. This node reports it, so it shows while the partner is down. */
    void watchPartner(String partner, Index index, Acknowledgements acknowledgements) {
        Supplier<Optional<FeedEntry>> oldest =
                () -> index.entries(Section.FEED, acknowledgements.of(partner), Long.MAX_VALUE, 1).stream()
                        .findFirst();
        Tags tags = Tags.of("partner", partner);
        gauge(
                "store.repair.backlog",
                tags,
                () -> oldest.get()
                        .map(entry -> index.state().getVotes() - entry.getVotesBefore())
                        .orElse(0L));
        age("store.repair.backlog", tags, () -> oldest.get().map(FeedEntry::getAtMs));
    }

    public void forgetPartner(String partner) {
        Search.in(meters).tag("partner", partner).meters().forEach(meters::remove);
    }

    private void age(String name, Tags tags, Supplier<Optional<Long>> sinceMs) {
        gauge(
                name + ".age.seconds",
                tags,
                () -> sinceMs.get()
                        .map(since -> Math.max(0, clock.millis() - since) / 1000.0)
                        .orElse(0.0));
    }

    private void gauge(String name, Tags tags, Supplier<Number> value) {
        Gauge.builder(name, value).tags(tags).register(meters);
    }
}
