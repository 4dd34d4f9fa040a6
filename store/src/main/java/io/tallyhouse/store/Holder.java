package io.tallyhouse.store;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.RateLimiter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.model.Scheduling;
import io.tallyhouse.model.Settings;
import io.tallyhouse.model.Stoppage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A node that holds copies: its disk, what answers requests from it, and the jobs that keep it whole and small. */
final class Holder {
    private static final Duration RECOVERY_PAUSE = Duration.ofMillis(50);
    private static final Duration CHECKPOINT_PAUSE = Duration.ofMillis(100);
    private static final int INDEX_THREADS = 4;
    private static final int FILE_THREADS = 16;

    private final Closer resources = Closer.create();
    private final Jobs jobs = new Jobs();
    private final Recovery recovery;
    private final Kinship kinship;
    private final Pacts pacts;
    private final Reporter reporter;
    private final Disk disk;
    private final Arrivals arrivals;
    private final Duration pause;

    Holder(Disk disk, Coordinator coordinator, Settings settings, MeterRegistry meters) {
        this.disk = disk;
        pause = settings.get(StoreSettings.MAINTENANCE_INTERVAL);
        // Closed in reverse, so that nothing outlives what it uses.
        resources.register(disk);
        // A commit's look-up must not queue behind a batch of deletes or a page of a feed.
        DiskThreads lookupThreads =
                resources.register(new DiskThreads("store-lookup", INDEX_THREADS, Scheduling.PROMPT, disk.health()));
        DiskThreads indexThreads =
                resources.register(new DiskThreads("store-index", INDEX_THREADS, Scheduling.PATIENT, disk.health()));
        DiskThreads fileThreads =
                resources.register(new DiskThreads("store-files", FILE_THREADS, Scheduling.PROMPT, disk.health()));
        resources.register(jobs);
        Refiller refiller =
                resources.register(new Refiller(disk, coordinator, settings.get(StoreSettings.REPAIR_RATE), meters));

        Acceptor acceptor = new Acceptor(disk, coordinator.ballots(), lookupThreads, indexThreads);
        Copies copies = new Copies(disk, meters);
        Acknowledgements acknowledgements = new Acknowledgements(coordinator::partners);
        Holdings holdings = new Holdings(disk, coordinator);
        RollCall rollCall = new RollCall(disk, coordinator, settings.get(StoreSettings.ABSENCE));
        kinship = new Kinship(disk.index(), coordinator.peers(), holdings, rollCall);
        recovery = new Recovery(disk, coordinator, acceptor, holdings, rollCall, kinship);
        RateLimiter movedRows = RateLimiter.create(settings.get(StoreSettings.MOVE_RATE));
        Repairer repairer = new Repairer(disk, coordinator, holdings, movedRows);
        arrivals = new Arrivals(disk, coordinator, holdings, repairer);
        pacts = new Pacts(disk, coordinator, holdings, rollCall, repairer);
        reporter = new Reporter(disk, coordinator, rollCall, recovery, pacts);
        Requests requests = new Requests(
                disk,
                coordinator,
                holdings,
                acceptor,
                copies,
                recovery,
                pacts,
                reporter,
                refiller,
                acknowledgements,
                indexThreads,
                fileThreads);
        coordinator.peers().serve(requests::answer);

        Sweeper sweeper = new Sweeper(disk, acknowledgements);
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
        onceCaughtUp("arrivals", arrivals::copyRows);
        onceCaughtUp("review", arrivals::review);
        keepStanding(rollCall);
        jobs.repeat("space", pause, disk.space()::refresh);
        jobs.repeat("write", pause, disk.writer()::retryIfFailing);
        onceCaughtUp("refill", refiller::refillAll);
        onceCaughtUp("purge", sweeper::purgeTombstones);
        onceCaughtUp("sweep", sweeper::deleteLooseFiles);
        Compactor compactor = new Compactor(disk, copies, coordinator.clock(), settings.get(StoreSettings.ERASE));
        onceCaughtUp("compaction", compactor::compactAll);
        onceCaughtUp("erase", compactor::eraseLogIfDue);
        jobs.repeat("checkpoint", CHECKPOINT_PAUSE, disk.log()::keepUp);
        onceCaughtUp("scrub", new Scrubber(disk, copies, coordinator.clock(), settings)::scrubIfDue);
    }

    boolean isCaughtUp() {
        return recovery.isCaughtUp() && pacts.isCounted();
    }

    List<Stoppage> stoppages() {
        return reporter.stoppages();
    }

    boolean isWritable() {
        return disk.isWritable();
    }

    Map<Integer, Long> completeGroups() {
        return recovery.isCaughtUp() ? arrivals.complete() : Map.of();
    }

    List<String> awaited() {
        return disk.index().state().getAwaitedList();
    }

    void vouch() {
        recovery.vouch();
        pacts.waiveTheSilent();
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
            if (kinship.hasAdmitted(partner)) {
                follower.follow();
            }
        });
    }

    private void keepStanding(RollCall rollCall) {
        jobs.repeat("roll-call", RollCall.PAUSE, rollCall::callAll);
        jobs.repeat("stoppages", RollCall.PAUSE, reporter::refresh);
        jobs.repeat("recovery", RECOVERY_PAUSE, recovery::catchUp);
        onceCaughtUp("kinship", RollCall.PAUSE, kinship::checkCurrentPartners);
        onceCaughtUp("words", RollCall.PAUSE, recovery::learnOfWords);
        onceCaughtUp("pacts", RECOVERY_PAUSE, pacts::advance);
        onceCaughtUp("settle", RECOVERY_PAUSE, pacts::settle);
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
