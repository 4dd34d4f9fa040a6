package io.tallyhouse.query.service;

import com.google.common.base.Ascii;
import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Timer;
import io.tallyhouse.catalog.protocol.KeyLifetimes;
import io.tallyhouse.catalog.protocol.Metered;
import io.tallyhouse.catalog.protocol.QueryStates;
import io.tallyhouse.catalog.protocol.QuerySubmitters;
import io.tallyhouse.catalog.protocol.queries.Backlog;
import io.tallyhouse.catalog.protocol.queries.Job;
import io.tallyhouse.catalog.protocol.queries.Problem;
import io.tallyhouse.catalog.protocol.queries.Query;
import io.tallyhouse.catalog.protocol.queries.QueryCommand;
import io.tallyhouse.catalog.protocol.queries.QueryId;
import io.tallyhouse.catalog.protocol.queries.QueryRecord;
import io.tallyhouse.catalog.protocol.queries.QueryReply;
import io.tallyhouse.catalog.protocol.queries.Result;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.query.engine.Attempt;
import io.tallyhouse.query.engine.PartlyDone;
import io.tallyhouse.query.engine.Statement;
import io.tallyhouse.query.engine.StatementOutcome;
import io.tallyhouse.query.engine.sandbox.Audience;
import io.tallyhouse.query.engine.statement.Statements;
import io.tallyhouse.query.results.PageWriter;
import java.io.OutputStream;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One worker's hold on one query. It tries the statement until that has an outcome, or is another worker's to try. */
final class QueryRun {
    private static final Logger LOG = LoggerFactory.getLogger(QueryRun.class);
    /** Without an end, a statement that kills its process would do so for a day. */
    private static final int ENOUGH_ATTEMPTS = 20;

    /** Many workers could use up those attempts within a short outage. */
    private static final Duration ENOUGH_TIME = Duration.ofMinutes(5);

    private static final Duration FIRST_PAUSE = Duration.ofMillis(100);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(30);
    /** How long a write that has landed keeps its slot for the sake of the page that repeats its count. */
    private static final Duration COUNT_PATIENCE = Duration.ofMinutes(1);

    private static final Duration CHEAP_WORK = Duration.ofSeconds(5);

    /** The check of the quota at a query's submission holds for this long. */
    private static final Duration FRESH_QUOTA = Duration.ofSeconds(20);

    private static final int MAX_MESSAGE_CHARS = 4000;

    /** It must fit one command, and one reply together with the statement. */
    private static final int MAX_CHECKPOINT_BYTES = 3 << 20;
    /** These refusals may follow a sending whose reply was lost, and do not show what became of it. */
    private static final Set<Failure> BEFORE_THE_KEY = Set.of(Failure.UNAUTHENTICATED, Failure.EXPIRED);

    private record Landing(StatementOutcome outcome, long atMs) {}

    private final Query query;
    private final Job job;
    private final Workshop workshop;
    private final BooleanSupplier isOnTrial;
    private final QueryCost cost;
    private final AtomicBoolean abandoned = new AtomicBoolean();
    private volatile OptionalLong startedNanos = OptionalLong.empty();
    private volatile Supplier<Duration> cpu = () -> Duration.ZERO;
    private volatile double progress;
    private volatile boolean committing;
    private volatile ByteString checkpoint;
    /** Whether an earlier try may have sent the change that the checkpoint holds. */
    private boolean resending;

    private volatile Optional<Landing> landing = Optional.empty();
    private long saves;
    private Backlog backlogAtEnd = Backlog.getDefaultInstance();
    private volatile boolean handsOn;
    private String transactionAfterFailure = "";

    QueryRun(QueryRecord claimed, Workshop workshop, BooleanSupplier isOnTrial) {
        this.isOnTrial = isOnTrial;
        this.query = claimed.getQuery();
        this.job = claimed.getJob();
        this.workshop = workshop;
        this.cost = new QueryCost(query, !job.getDescribeOnly(), workshop);
        this.committing = query.getCommitting();
        this.checkpoint = job.getCheckpoint();
        this.saves = job.getSaves();
    }

    QueryCommand.Beat.Held held() {
        return QueryCommand.Beat.Held.newBuilder()
                .setId(query.getId())
                .setAttempt(query.getAttempt())
                .setProgress(progress)
                .setHasFailed(handsOn)
                .setCpuMs(cost.cpuMs())
                .build();
    }

    boolean isSameAttempt(QueryCommand.Beat.Held held) {
        return held.getId().equals(query.getId()) && held.getAttempt() == query.getAttempt();
    }

    /** Whether this is news. */
    boolean abandon() {
        return !abandoned.getAndSet(true);
    }

    /** A statement may compute for hours without a call that would be refused. A cancel cannot undo a commit. */
    void cancelIfRevoked() {
        try {
            try {
                workshop.submitters().confirm(query);
            } catch (RequestException refusal) {
                if (!Workshop.mayPass(refusal)) {
                    workshop.ledgerOf(query).cancel(query.getId());
                }
            }
        } catch (RequestException notNow) {
            LOG.debug("cannot cancel query {}: {}", query.getId().getUuid(), notNow.getMessage());
        }
    }

    Backlog backlogAtEnd() {
        return backlogAtEnd;
    }

    boolean hasRunFor(Duration time) {
        OptionalLong since = startedNanos;
        return since.isPresent() && System.nanoTime() - since.getAsLong() >= time.toNanos();
    }

    boolean hasComputedFor(Duration time) {
        return cpu.get().compareTo(time) >= 0;
    }

    int homeShard() {
        return query.getSubmitter().getHomeShard();
    }

    QueryId id() {
        return query.getId();
    }

    /** Present if the query is to be handed on. It is how long this worker should leave it to the others. */
    Optional<Duration> handOnFor() {
        return handsOn ? Optional.of(pause(query.getAttempt())) : Optional.empty();
    }

    void toEnd() {
        Timer.Sample started = Timer.start(workshop.metrics());
        String outcome = "lost";
        try {
            Optional<QueryCommand.End.Builder> reached = outcome();
            if (reached.isEmpty()) {
                handsOn = true;
                outcome = "handed-on";
                return;
            }
            QueryCommand.End.Builder end = reached.get().setId(query.getId()).setAttempt(query.getAttempt());
            end.setOnlyReads(end.hasProblem() && onlyReads()).setCpuMs(cost.cpuMs());
            persist(() -> {
                QueryReply reply = workshop.ledgerOf(query).end(end);
                // Only now is it sure that no other worker has run the query again.
                cost.finished(end.getResult());
                backlogAtEnd = reply.getBacklog();
                workshop.waiters().changed(reply.getSubject());
            });
            outcome = end.hasResult() ? "finished" : "failed";
        } catch (InterruptedException | RequestException lost) {
            LOG.debug("query {} is no longer this worker's", query.getId().getUuid());
        } finally {
            started.stop(workshop.metrics().timer("tallyhouse.queries", "outcome", outcome));
        }
    }

    /** Empty after a failure that another worker may not have, since it has its own disk and its own links. */
    private Optional<QueryCommand.End.Builder> outcome() throws InterruptedException {
        if (query.getMayNotResend()) {
            return Optional.of(
                    QueryCommand.End.newBuilder().setProblem(problem(Failure.UNKNOWN.because("it was not resent"))));
        }
        for (int tries = 1; ; tries++) {
            RequestException failure;
            try {
                return Optional.of(QueryCommand.End.newBuilder().setResult(tryOnce()));
            } catch (RequestException failed) {
                failure = failed;
            } catch (StackOverflowError tooDeep) {
                // It would happen on every worker.
                LOG.warn("query {} overflowed its stack", query.getId().getUuid(), tooDeep);
                failure = (committing ? Failure.UNKNOWN : Failure.TOO_LARGE)
                        .because("the statement is nested too deeply");
            } catch (PartlyDone half) {
                requireHeld();
                return Optional.of(QueryCommand.End.newBuilder()
                        .setProblem(QueryStates.problem(Failure.UNKNOWN.because(String.valueOf(half.getMessage())))));
            } catch (RuntimeException bug) {
                if (!abandoned.get()) {
                    LOG.error("query {} failed", query.getId().getUuid(), bug);
                }
                failure = Failure.UNKNOWN.because("the worker failed; its log has the cause", bug);
            }
            // The interrupt may have surfaced as any failure, which must not become the query's.
            requireHeld();
            if (landing.isPresent() && (!Workshop.mayPass(failure) || isOutOfPatience(landing.get()))) {
                LOG.warn(
                        "query {} landed, and ends with no page: {}",
                        query.getId().getUuid(),
                        failure.getMessage());
                return Optional.of(QueryCommand.End.newBuilder()
                        .setResult(result(landing.get().outcome(), Result.newBuilder())));
            }
            if (!Workshop.mayPass(failure) || (committing ? isLongOverdue() : wasTriedEnough())) {
                return Optional.of(QueryCommand.End.newBuilder()
                        .setProblem(problem(failure).toBuilder().setTransaction(transactionAfterFailure)));
            } else if (landing.isEmpty()) {
                LOG.info("query {} is handed on: {}", query.getId().getUuid(), failure.getMessage());
                return Optional.empty();
            }
            Thread.sleep(pause(tries));
        }
    }

    private boolean onlyReads() {
        return !committing && Statements.onlyReads(job.getSql());
    }

    /**
     * A commit cannot be cancelled and outlives the deadline, so nothing else would ever free its slot. Both limits go by
     * log time, so that a power cut uses up neither.
     */
    private boolean isLongOverdue() {
        return query.getClaimedMs()
                > query.getDeadlineMs() + query.getLifetimes().getKeyMs();
    }

    private boolean wasTriedEnough() {
        return query.getAttempt() >= ENOUGH_ATTEMPTS
                && query.getClaimedMs() - query.getFailingSinceMs() >= ENOUGH_TIME.toMillis();
    }

    private boolean isOutOfPatience(Landing known) {
        return workshop.clock().millis() - known.atMs() > COUNT_PATIENCE.toMillis();
    }

    private Result tryOnce() throws InterruptedException {
        resending = committing;
        requireQuota();
        // A query on trial may be handed back, which would fail it if it had been read.
        PageWriter pages = workshop.results()
                .writer(
                        query.getId(),
                        new PageNotices(query, workshop, () -> !isOnTrial.getAsBoolean() && !abandoned.get()));
        Statement statement = new Statement(
                UUID.fromString(query.getId().getUuid()),
                new Audience(
                        Integer.toString(query.getId().getTenant()),
                        Set.copyOf(query.getSubmitter().getGrantsList())),
                job.getSql(),
                job.getNamespace(),
                job.getTimeZone(),
                !QuerySubmitters.clientOf(query).role().includes(TenantRole.WRITE),
                job.getDescribeOnly(),
                job.getTransaction());
        try {
            StatementOutcome outcome =
                    workshop.engine().run(workshop.submitters().actingFor(query), statement, new Try(pages));
            return result(outcome, pages.finish());
        } catch (InterruptedException | RuntimeException failure) {
            // On a thread of its own, since this one may have been interrupted, and the store may be what failed.
            Thread.startVirtualThread(() -> pages.storedRun().ifPresent(this::erase));
            throw failure;
        }
    }

    /** A query that has begun may go on, but one that has only waited counts as new. */
    private void requireQuota() {
        if (query.getAttempt() > 1
                || committing
                || job.getDescribeOnly()
                || workshop.clock().millis() - query.getSubmittedAtMs() < FRESH_QUOTA.toMillis()) {
            return;
        }
        long quota =
                workshop.submitters().spentQuota(QuerySubmitters.clientOf(query).tenant());
        if (quota > 0 && !Statements.servesRemoving(job.getSql())) {
            throw Failure.FORBIDDEN.because("this tenant spent its limit '%s' of %d while the query waited"
                    .formatted(Metered.CPU_SECONDS_PER_DAY, quota));
        }
    }

    private void erase(String run) {
        try {
            workshop.results().eraseRun(query.getId(), run);
        } catch (RequestException failure) {
            LOG.debug(
                    "the pages of query {} are left to its tidying: {}",
                    query.getId().getUuid(),
                    failure.getMessage());
        }
    }

    private static Result result(StatementOutcome outcome, Result.Builder pages) {
        Result.Builder result = pages.setFilesRead(outcome.filesRead())
                .setBytesRead(outcome.bytesRead())
                .setTransaction(outcome.transaction());
        if (!outcome.isQuery()) {
            result.setRowsChanged(outcome.rows());
        }
        return result.build();
    }

    private Problem problem(RequestException failure) {
        String message = Ascii.truncate(String.valueOf(failure.getMessage()), MAX_MESSAGE_CHARS, "...");
        if ((committing && (Workshop.mayPass(failure) || BEFORE_THE_KEY.contains(failure.failure())))
                || (resending && !Resend.WITH_KEY.isSettledBy(failure.failure()))) {
            return QueryStates.problem(Failure.UNKNOWN.because("the write may or may not have landed: " + message));
        }
        return QueryStates.problem(
                (Workshop.mayPass(failure) ? Failure.UNAVAILABLE : failure.failure()).because(message));
    }

    /** Repeats a command until the ledger has answered it. Only two of its refusals mean that the hold is lost. */
    private void persist(Runnable command) throws InterruptedException {
        while (true) {
            try {
                command.run();
                return;
            } catch (RequestException failure) {
                if (failure.failure() == Failure.CONFLICT || failure.failure() == Failure.NOT_FOUND) {
                    abandon();
                }
                if (!Workshop.mayPass(failure)) {
                    throw failure;
                }
            }
            requireHeld();
            Thread.sleep(FIRST_PAUSE);
        }
    }

    private void requireHeld() throws InterruptedException {
        if (abandoned.get()) {
            throw new InterruptedException();
        }
    }

    private static Duration pause(int tries) {
        return Comparators.min(FIRST_PAUSE.multipliedBy(1L << Math.min(tries - 1, ENOUGH_ATTEMPTS)), LONGEST_PAUSE);
    }

    private final class Try implements Attempt {
        private final PageWriter results;

        Try(PageWriter results) {
            this.results = results;
        }

        @Override
        public ByteString checkpoint() {
            return checkpoint;
        }

        @Override
        public void save(ByteString saved) {
            save(saved, false);
        }

        @Override
        public void saveBeforeCommit(ByteString saved) {
            save(saved, true);
        }

        /** A write that found nothing to change is planned anew by the next try, which may find something. */
        @Override
        public void landed(StatementOutcome outcome) {
            if (committing && landing.isEmpty()) {
                landing = Optional.of(new Landing(outcome, workshop.clock().millis()));
            }
        }

        @Override
        public void started(Supplier<Duration> ofProcess) {
            cpu = ofProcess;
            cost.enter(ofProcess);
            if (startedNanos.isEmpty()) {
                startedNanos = OptionalLong.of(System.nanoTime());
            }
        }

        @Override
        public void leftItsProcess() {
            cost.leave();
        }

        @Override
        public void failingAfterReads(String transaction) {
            transactionAfterFailure = transaction;
        }

        /** A query whose pages have been read cannot be rerun at all. */
        @Override
        public boolean isCheapToRerun() {
            return !hasComputedFor(CHEAP_WORK) && results.storedRun().isEmpty();
        }

        @Override
        public Optional<UUID> lastingKey() {
            return query.getRequestKey().equals(query.getId().getUuid())
                    ? Optional.empty()
                    : KeyLifetimes.twin(
                            query.getRequestKey(),
                            workshop.clock().millis(),
                            query.getLifetimes().getKeyMs());
        }

        @Override
        public InstantSource clock() {
            return workshop.clock();
        }

        @Override
        public void progress(double fraction) {
            progress = Double.isNaN(fraction) ? 0 : Math.clamp(fraction, 0, 1);
        }

        @Override
        public OutputStream results() {
            return results;
        }

        private void save(ByteString saved, boolean beforeCommit) {
            if (saved.size() > MAX_CHECKPOINT_BYTES) {
                throw Failure.TOO_LARGE.because("the texts of the views that the statement reads take over 3 MiB");
            }
            QueryCommand.Save.Builder save = QueryCommand.Save.newBuilder()
                    .setId(query.getId())
                    .setAttempt(query.getAttempt())
                    .setNumber(++saves)
                    .setCheckpoint(saved)
                    .setCommitting(beforeCommit);
            try {
                persist(() -> workshop.ledgerOf(query).save(save));
            } catch (InterruptedException stopped) {
                Thread.currentThread().interrupt();
                throw Failure.UNAVAILABLE.because("the worker has given up the query", stopped);
            }
            checkpoint = saved;
            landing = Optional.empty();
            committing = beforeCommit;
            resending = false;
        }
    }
}
