package io.tallyhouse.bench.load;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.bench.http.Reply;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Runs a plan in an open loop: each commit starts when it is due, however many are still waiting for an answer. */
public final class Writers {
    private static final Duration RESEND_LIMIT = Duration.ofMinutes(1);
    private static final Duration RESEND_PAUSE = Duration.ofMillis(250);

    /**
     * @param liveUploads each commit's files are uploaded when it is due, and it is sent once they are stored
     * @param viaAnyNode commits go to a random node, not to their shard's leader
     * @param withReceipts commits give their files' upload receipts, as the Java client does
     * @param inOneCall each commit's one file is posted to its table, in place of an upload and a commit
     */
    public record Style(boolean liveUploads, boolean viaAnyNode, boolean withReceipts, boolean inOneCall) {
        public Style(boolean liveUploads, boolean viaAnyNode) {
            this(liveUploads, viaAnyNode, true, false);
        }
    }

    private final Target target;
    private final Fleet fleet;
    private final Plan plan;
    private final Style style;
    private final Uploads uploads;
    private final CommitSender commits;
    private final Lookahead<List<Supplier<CompletableFuture<Reply>>>> readyUploads;
    private final Ledger ledger;
    private final Timings commitTimes;
    private final Timings uploadTimes;
    private final Timings writeTimes;
    private final Timings lateness;
    private final Timings connectionWaits;
    private final CountDownLatch unfinished;
    private final AtomicReference<Throwable> failure = new AtomicReference<>();

    public Writers(Target target, Fleet fleet, Plan plan, Style style) {
        this.target = target;
        this.fleet = fleet;
        this.plan = plan;
        this.style = style;
        this.uploads = new Uploads(target.driver(), plan, style.withReceipts());
        this.commits = new CommitSender(target, fleet, plan, uploads, style);
        this.readyUploads = new Lookahead<>(plan, this::prepareUploads);
        this.ledger = new Ledger(plan.commits());
        this.commitTimes = new Timings(plan);
        this.uploadTimes = new Timings(plan);
        this.writeTimes = new Timings(plan);
        this.lateness = new Timings(plan);
        this.connectionWaits = new Timings(plan);
        this.unfinished = new CountDownLatch(plan.commits() - plan.history());
    }

    /** Lands the plan's history. Unless uploads are live, it then uploads every file as fast as the store takes them. */
    public void prepare() {
        int history = plan.history();
        int old = (int) IntStream.range(0, history)
                .filter(index -> plan.commit(index).isOfPastDays())
                .count();
        if (old > 0) {
            Parallel.forEach(
                    "Writing tables' histories",
                    old,
                    2 * Parallel.callers(),
                    target.progress(),
                    index -> write(index, index + 1));
        }
        if (history > old) {
            RunClock pace = RunClock.startingAt(
                    Instant.now().minusNanos(plan.commit(old).dueNanos()));
            Parallel.forEach(
                    "Writing the files that await compaction",
                    history - old,
                    4 * Parallel.callers(),
                    target.progress(),
                    at -> {
                        Uninterruptibles.sleepUninterruptibly(
                                Duration.ofNanos(plan.commit(old + at).dueNanos() - pace.elapsedNanos()));
                        write(old + at, old + at + 1);
                    });
        }
        if (style.liveUploads() || plan.files() == 0) {
            return;
        }
        Parallel.forEach(
                "Uploading the files of commits",
                plan.commits() - history,
                2 * Parallel.callers(),
                target.progress(),
                at -> upload(history + at));
    }

    /** Untimed: uploads the files of a range of commits, and then lands each in turn. */
    public void write(int from, int to) {
        IntStream.range(from, to).forEach(this::upload);
        for (int index = from; index < to; index++) {
            land(index);
            uploads.forgetReceipts(plan.commit(index));
        }
    }

    private void upload(int index) {
        Plan.Entry commit = plan.commit(index);
        long startNanos = System.nanoTime();
        for (int ordinal = 0; ordinal < commit.files(); ordinal++) {
            uploads.putOrFail(table(commit), plan.file(commit, ordinal));
        }
        uploadTimes.record(index, true, startNanos);
    }

    /** Call on a platform thread. Returns when every commit has an answer, or has been given up. */
    public void run(RunClock clock) throws InterruptedException {
        try (readyUploads) {
            for (int index = plan.history(); index < plan.commits(); index++) {
                if (failure.get() != null) {
                    unfinished.countDown();
                    continue;
                }
                if (style.liveUploads() && !style.inOneCall()) {
                    readyUploads.approach(clock, plan.commit(index).dueNanos());
                }
                long dueNanos = clock.awaitUnlessPast(plan.commit(index).dueNanos());
                start(index, dueNanos, clock);
                lateness.record(index, true, dueNanos);
            }
        }
        unfinished.await();
        if (failure.get() != null) {
            throw new IllegalStateException("the generator failed", failure.get());
        }
        settle(clock);
    }

    /** In place of {@link #run}, to build up a catalog: lands every commit, as fast as the cluster takes them. */
    public void fill(int atOnce) {
        Parallel.forEach("Committing", plan.commits(), atOnce, target.progress(), this::land);
    }

    private void land(int index) {
        Instant now = Instant.now();
        Reply reply = insist(index, now.toEpochMilli(), now.plus(RESEND_LIMIT));
        if (!reply.isSuccess()) {
            throw Failure.UNAVAILABLE.because("a commit kept failing: " + reply.kind() + " " + reply.text());
        }
    }

    public Ledger ledger() {
        return ledger;
    }

    public Timings commitTimes() {
        return commitTimes;
    }

    /** For all of a commit's files together. */
    public Timings uploadTimes() {
        return uploadTimes;
    }

    /** From when a write was due until its commit was answered, so with its upload if that is live. */
    public Timings writeTimes() {
        return writeTimes;
    }

    /** How long after its due time the generator got round to each commit. It is part of the other times. */
    public Timings lateness() {
        return lateness;
    }

    /** How long each write waited in the generator for connections: its slowest upload, and then its commit. */
    public Timings connectionWaits() {
        return connectionWaits;
    }

    private void start(int index, long dueNanos, RunClock clock) {
        // A thread for each write of a tick would wake every core, and would queue behind the stock engines' threads.
        Executor sender = readyUploads.isReady(index) ? Runnable::run : Thread::startVirtualThread;
        CompletableFuture<?> done = style.liveUploads()
                ? CompletableFuture.completedFuture(index)
                        .thenComposeAsync(_ -> uploadAndCommit(index, dueNanos, clock), sender)
                : commit(index, dueNanos, dueNanos, clock);
        var _ = done.whenComplete((_, bug) -> {
            if (bug != null) {
                failure.compareAndSet(null, bug);
            }
            unfinished.countDown();
        });
    }

    private List<Supplier<CompletableFuture<Reply>>> prepareUploads(int index) {
        Plan.Entry commit = plan.commit(index);
        return IntStream.range(0, commit.files())
                .mapToObj(ordinal -> uploads.prepare(table(commit), plan.file(commit, ordinal)))
                .toList();
    }

    private CompletableFuture<Void> uploadAndCommit(int index, long dueNanos, RunClock clock) {
        if (style.inOneCall()) {
            return commit(index, dueNanos, dueNanos, clock);
        }
        List<CompletableFuture<Reply>> started =
                readyUploads.take(index).stream().map(Supplier::get).toList();
        return CompletableFuture.allOf(started.toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> commitIfStored(
                        started.stream().map(CompletableFuture::join).toList(), index, dueNanos, clock));
    }

    private CompletableFuture<Void> commitIfStored(List<Reply> replies, int index, long dueNanos, RunClock clock) {
        connectionWaits.add(
                index, replies.stream().mapToLong(Reply::waitedNanos).max().orElse(0));
        Optional<Reply> failed =
                replies.stream().filter(reply -> !reply.isSuccess()).findFirst();
        uploadTimes.record(index, failed.isEmpty(), dueNanos);
        if (failed.isPresent()) {
            ledger.countMiss("upload", failed.get());
            commitTimes.record(index, false, dueNanos);
            writeTimes.record(index, false, dueNanos);
            return CompletableFuture.completedFuture(null);
        }
        return commit(index, dueNanos, System.nanoTime(), clock);
    }

    private CompletableFuture<Void> commit(int index, long dueNanos, long intendedNanos, RunClock clock) {
        return commits.send(index, keyTimeMs(index, clock)).thenAccept(reply -> {
            commitTimes.record(index, reply.isSuccess(), intendedNanos);
            writeTimes.record(index, reply.isSuccess(), dueNanos);
            connectionWaits.add(index, reply.waitedNanos());
            uploads.forgetReceipts(plan.commit(index));
            ledger.record(index, reply);
            if (!reply.isSuccess()) {
                ledger.countMiss("commit", reply);
            }
        });
    }

    /** Resends each commit of unknown outcome with its key, so that the check can be exact. It stays a miss. */
    private void settle(RunClock clock) {
        int[] unknown =
                IntStream.range(0, plan.commits()).filter(ledger::isUnknown).toArray();
        if (unknown.length > 0) {
            Instant deadline = Instant.now().plus(RESEND_LIMIT);
            Parallel.forEach(
                    "Resending commits of unknown outcome",
                    unknown.length,
                    Parallel.callers(),
                    target.progress(),
                    at -> insist(unknown[at], keyTimeMs(unknown[at], clock), deadline));
        }
    }

    /** Returns the last reply. */
    private Reply insist(int index, long keyTimeMs, Instant deadline) {
        while (true) {
            Reply reply = Futures.await(commits.send(index, keyTimeMs));
            ledger.record(index, reply);
            if (reply.isSuccess() || ledger.isForgotten(index) || Instant.now().isAfter(deadline)) {
                return reply;
            }
            Uninterruptibles.sleepUninterruptibly(RESEND_PAUSE);
        }
    }

    private long keyTimeMs(int index, RunClock clock) {
        return clock.start().plusNanos(plan.commit(index).dueNanos()).toEpochMilli();
    }

    private Fleet.Member table(Plan.Entry commit) {
        return fleet.tables().get(commit.table());
    }
}
