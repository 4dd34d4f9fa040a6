package io.tallyhouse.store;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.RateLimiter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.model.Stoppage;
import io.tallyhouse.runtime.DiskHealth;
import io.tallyhouse.runtime.Scheduling;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.store.agreement.Acceptor;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.WriteRelay;
import io.tallyhouse.store.bucket.BucketClient;
import io.tallyhouse.store.bucket.BucketCollector;
import io.tallyhouse.store.bucket.BucketDuties;
import io.tallyhouse.store.bucket.BucketMover;
import io.tallyhouse.store.bucket.BucketOwnership;
import io.tallyhouse.store.bucket.CopyFreer;
import io.tallyhouse.store.disk.DiskThreads;
import io.tallyhouse.store.disk.LocalCopies;
import io.tallyhouse.store.disk.PackCompactor;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.format.BucketTitle;
import io.tallyhouse.store.repair.AbsenceRecords;
import io.tallyhouse.store.repair.Acknowledgements;
import io.tallyhouse.store.repair.Arrivals;
import io.tallyhouse.store.repair.Evictor;
import io.tallyhouse.store.repair.FeedReader;
import io.tallyhouse.store.repair.Follower;
import io.tallyhouse.store.repair.Holdings;
import io.tallyhouse.store.repair.PartnerPoller;
import io.tallyhouse.store.repair.Partners;
import io.tallyhouse.store.repair.Refiller;
import io.tallyhouse.store.repair.Repairer;
import io.tallyhouse.store.repair.RuinedObjects;
import io.tallyhouse.store.repair.Scrubber;
import io.tallyhouse.store.repair.SparePace;
import io.tallyhouse.store.repair.StoreIdentity;
import io.tallyhouse.store.repair.StoreRecovery;
import io.tallyhouse.store.repair.TombstoneSweeper;
import io.tallyhouse.store.repair.VouchedGeneration;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A node that holds copies: its disk, what answers requests from it, and the jobs that keep it whole and small. */
final class Holder {
    private static final Duration RECOVERY_PAUSE = Duration.ofMillis(50);
    private static final Duration CHECKPOINT_PAUSE = Duration.ofMillis(100);
    private static final int INDEX_THREADS = 4;
    private static final int FILE_THREADS = 16;

    private final Closer resources = Closer.create();
    private final Jobs jobs = new Jobs();
    private final StoreRecovery recovery;
    private final StoreIdentity identity;
    private final Runnable owedGeneration;
    private final AbsenceRecords absences;
    private final Reporter reporter;
    private final StoreDisk disk;
    private final Arrivals arrivals;
    private final Duration pause;

    Holder(
            StoreDisk disk,
            Coordinator coordinator,
            Optional<BucketClient> bucket,
            Predicate<String> strained,
            Settings settings,
            MeterRegistry meters) {
        this.disk = disk;
        pause = settings.get(StoreSettings.MAINTENANCE_INTERVAL);
        // Closed in reverse, so that nothing outlives what it uses.
        resources.register(disk);
        // A commit's look-up must not queue behind a batch of deletes or a page of a feed.
        DiskThreads lookupThreads = threads("store-lookup", INDEX_THREADS, Scheduling.PROMPT);
        DiskThreads indexThreads = threads("store-index", INDEX_THREADS, Scheduling.PATIENT);
        DiskThreads fileThreads = threads("store-files", FILE_THREADS, Scheduling.PROMPT);
        DiskThreads packThreads = threads("store-packs", FILE_THREADS, Scheduling.PROMPT);
        resources.register(jobs);
        Refiller refiller = resources.register(
                new Refiller(disk, coordinator, repairPace(coordinator, strained, settings), meters));

        Acceptor acceptor = new Acceptor(disk, coordinator.ballots(), lookupThreads, indexThreads);
        LocalCopies copies = new LocalCopies(disk, meters);
        Acknowledgements acknowledgements = new Acknowledgements(coordinator::partners);
        Holdings holdings = new Holdings(disk, coordinator);
        PartnerPoller poller = new PartnerPoller(disk, coordinator, settings.get(StoreSettings.ABSENCE));
        identity = new StoreIdentity(disk.index(), coordinator.peers(), holdings, poller);
        recovery = new StoreRecovery(disk, coordinator, acceptor, holdings, poller, identity);
        owedGeneration = () -> new VouchedGeneration(disk, coordinator).beginIfOwed(poller);
        RateLimiter movedRows = RateLimiter.create(settings.get(StoreSettings.MOVE_RATE));
        Repairer repairer = new Repairer(disk, coordinator, holdings, movedRows);
        arrivals = new Arrivals(
                disk, coordinator, holdings, repairer, new RuinedObjects(disk.index(), coordinator.peers(), poller));
        absences = new AbsenceRecords(disk, coordinator, holdings, poller, repairer);
        Supplier<BucketTitle> title = bucket.map(
                        client -> keepBucket(new BucketDuties(disk, coordinator, poller, client), settings, meters))
                .orElse(() -> BucketOwnership.titleWithoutMark(disk));
        reporter = new Reporter(disk, coordinator, poller, recovery, absences, title, placeOf(bucket));
        Requests requests = new Requests(
                disk,
                coordinator,
                holdings,
                acceptor,
                copies,
                recovery,
                absences,
                reporter,
                refiller,
                acknowledgements,
                indexThreads,
                fileThreads,
                packThreads);
        String self = coordinator.peers().self();
        coordinator.relay().promiseWith(new NewKeyPromises(self, disk.index(), holdings, recovery, acceptor));
        coordinator.peers().serve(requests::answer);

        TombstoneSweeper sweeper = new TombstoneSweeper(disk, acknowledgements);
        StoreMetrics metrics = new StoreMetrics(meters, coordinator.clock());
        metrics.watch(disk, sweeper);
        metrics.watchStanding(disk.index(), this::isCaughtUp);
        Partners partners = new Partners(coordinator, jobs, metrics, partner -> {
            FeedReader feed = new FeedReader(disk, coordinator.peers(), holdings, partner);
            metrics.watchPartner(partner, disk.index(), acknowledgements);
            follow(partner, new Follower(feed, repairer, acknowledgements));
        });
        partners.follow();
        jobs.repeat("partners", pause, partners::follow);
        jobs.repeat("enrol", RECOVERY_PAUSE, holdings::enrol);
        jobs.repeat("evict", pause, new Evictor(disk, coordinator, holdings, acceptor, movedRows)::evictAll);
        keepArrivals();
        keepStanding(poller, coordinator.relay());
        keepDisk(refiller, sweeper);
        keepPacks(copies, coordinator, strained, settings);
        if (bucket.isEmpty()) {
            metrics.watchNoBucket();
        }
    }

    private DiskThreads threads(String name, int count, Scheduling scheduling) {
        return resources.register(new DiskThreads(name, count, scheduling, disk.health()));
    }

    private void keepArrivals() {
        onceCaughtUp("arrivals", arrivals::copyRows);
        onceCaughtUp("review", arrivals::review);
    }

    private void keepDisk(Refiller refiller, TombstoneSweeper sweeper) {
        jobs.repeat("space", pause, disk.space()::refresh);
        jobs.repeat("filter", pause, disk.index()::renewFilterIfDue);
        jobs.repeat("write", pause, disk.writer()::retryIfFailing);
        onceCaughtUp("refill", refiller::refillAll);
        onceCaughtUp("purge", sweeper::purgeTombstones);
        onceCaughtUp("sweep", sweeper::deleteLooseFiles);
    }

    private Supplier<BucketTitle> keepBucket(BucketDuties duties, Settings settings, MeterRegistry meters) {
        BucketOwnership ownership = new BucketOwnership(duties, settings);
        duties.bucket().allowChangesIf(ownership::isOwner);
        BucketCollector collector = new BucketCollector(duties, ownership, settings, meters);
        BucketMover mover = resources.register(new BucketMover(duties, ownership, collector, settings));
        resources.register(() -> jobs.stop("bucket-move"));
        new StoreMetrics(meters, duties.coordinator().clock()).watchBucket(disk.index(), mover);
        meters.gauge("store.bucket.owned", ownership, own -> own.isOwner() ? 1 : 0);
        jobs.repeat("bucket-own", pause, ownership::keepUp);
        onceCaughtUp("bucket-move", mover::moveAll);
        onceCaughtUp("bucket-free", new CopyFreer(duties, meters)::freeAll);
        onceCaughtUp("bucket-delete", collector::collectDropped);
        onceCaughtUp("bucket-sweep", collector::sweepIfDue);
        return ownership::title;
    }

    private static String placeOf(Optional<BucketClient> bucket) {
        return bucket.map(client -> client.address().toString()).orElse("");
    }

    /** Repair reads the partners' disks, and writes this one. */
    private static SparePace repairPace(Coordinator coordinator, Predicate<String> strained, Settings settings) {
        return new SparePace(
                settings,
                StoreSettings.REPAIR_RATE,
                () -> strained.test(coordinator.peers().self())
                        || coordinator.partners().stream().anyMatch(strained),
                System::nanoTime);
    }

    private void keepPacks(LocalCopies copies, Coordinator coordinator, Predicate<String> strained, Settings settings) {
        PackCompactor compactor =
                new PackCompactor(disk, copies, coordinator.clock(), settings.get(StoreSettings.ERASE));
        onceCaughtUp("compaction", compactor::compactAll);
        resources.register(disk.index()::cancelPurges);
        onceCaughtUp("erase", compactor::eraseLogIfDue);
        jobs.repeat("checkpoint", CHECKPOINT_PAUSE, disk.log()::keepUp);
        onceCaughtUp(
                "scrub",
                new Scrubber(
                        disk,
                        copies,
                        coordinator.clock(),
                        settings,
                        () -> strained.test(coordinator.peers().self()))::scrubIfDue);
    }

    boolean isCaughtUp() {
        return recovery.isCaughtUp() && absences.isCounted();
    }

    List<Stoppage> stoppages() {
        return reporter.stoppages();
    }

    boolean isWritable() {
        return disk.isWritable();
    }

    DiskHealth diskHealth() {
        return disk.health();
    }

    Map<Integer, Long> completeGroups() {
        return recovery.isCaughtUp() ? arrivals.complete() : Map.of();
    }

    List<String> awaited() {
        return disk.index().state().getAwaitedList();
    }

    void vouch() {
        recovery.vouch();
        owedGeneration.run();
        absences.waiveTheSilent();
    }

    void close() {
        try {
            resources.close();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private void follow(String partner, Follower follower) {
        onceCaughtUp(Partners.jobFor(partner), () -> {
            if (identity.hasAdmitted(partner)) {
                follower.follow();
            }
        });
    }

    private void keepStanding(PartnerPoller poller, WriteRelay relay) {
        jobs.repeat("poll", PartnerPoller.PAUSE, () -> {
            poller.callAll();
            reporter.refresh();
            relay.setFit(isCaughtUp());
        });
        jobs.repeat("recovery", RECOVERY_PAUSE, recovery::catchUp);
        onceCaughtUp("identity", PartnerPoller.PAUSE, identity::checkCurrentPartners);
        onceCaughtUp("words", PartnerPoller.PAUSE, recovery::learnOfWords);
        onceCaughtUp("generation", RECOVERY_PAUSE, owedGeneration::run);
        onceCaughtUp("absences", RECOVERY_PAUSE, absences::advance);
        onceCaughtUp("settle", RECOVERY_PAUSE, absences::settle);
    }

    private void onceCaughtUp(String name, Jobs.Job job) {
        onceCaughtUp(name, pause, job);
    }

    private void onceCaughtUp(String name, Duration between, Jobs.Job job) {
        jobs.repeat(name, between, () -> {
            if (recovery.isCaughtUp()) {
                job.run();
            }
        });
    }
}
