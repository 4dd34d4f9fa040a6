package io.tallyhouse.query.engine;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.upgrade.Gate;
import io.tallyhouse.query.engine.child.LostCause;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.scan.PinnedTable;
import io.tallyhouse.query.engine.scan.Scans;
import io.tallyhouse.query.engine.statement.Sources;
import io.tallyhouse.query.engine.statement.StatementContext;
import io.tallyhouse.query.engine.statement.StatementPlan;
import io.tallyhouse.query.engine.statement.Statements;
import io.tallyhouse.query.engine.statement.TargetBinding;
import io.tallyhouse.query.engine.transaction.SqlTransaction;
import io.tallyhouse.query.engine.write.StatementCommits;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One attempt at a statement: it picks up from the checkpoint, and starts over if it loses a conflict or a pin. */
final class Execution {
    interface Work {
        StatementOutcome run(Sandbox sandbox, Scans scans);
    }

    /** Each lost round is another writer's win, so a short statement keeps trying until a crowd has had its turns. */
    private static final int MIN_ROUNDS = 5;

    private static final Duration MIN_PERSISTENCE = Duration.ofMinutes(5);
    private static final long MAX_PAUSE_MS = 250;
    private static final int MAX_PROPOSALS = 10;
    private static final Duration FIRST_RENEWAL = Duration.ofSeconds(5);
    private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(30);

    private final Tenant tenant;
    private final Statement statement;
    private final Attempt attempt;
    private final Gate gate;
    private final TargetBinding target;
    private Checkpoint saved;
    private boolean isCauseLost;
    private boolean mayStartOver;
    private boolean hasHadEffect;
    private boolean isPartlyDone;

    /** Why the last change that was sent is certainly not applied, if it is not. */
    private @Nullable RequestException conflict;

    Execution(Tenant tenant, Statement statement, Attempt attempt, Gate gate) {
        this.gate = gate;
        this.tenant = tenant;
        this.statement = statement;
        this.attempt = attempt;
        this.saved = Checkpoints.parse(attempt.checkpoint());
        this.target = new TargetBinding(saved.getTargetUuid());
        this.isPartlyDone = saved.getIsPartlyDone();
    }

    StatementOutcome run(Function<Work, StatementOutcome> sandboxes) throws InterruptedException {
        if (!saved.hasChange() && hasLostAPin()) {
            startOver();
        }
        Stopwatch trying = Stopwatch.createStarted();
        for (int round = 1; ; round++) {
            conflict = null;
            try {
                return roundOrItsCause(sandboxes);
            } catch (RequestException failure) {
                // Only its client can run a transaction again, since it may have acted on what it read.
                if (!failure.equals(conflict)
                        || !mayStartOver
                        || (round >= MIN_ROUNDS && trying.elapsed().compareTo(MIN_PERSISTENCE) > 0)) {
                    throw isPartlyDone && !mayPass(failure) ? new PartlyDone(failure) : failure;
                }
            }
            startOver();
            // Those that lost together would otherwise race again in step.
            Thread.sleep(ThreadLocalRandom.current().nextLong(MAX_PAUSE_MS));
        }
    }

    private static boolean mayPass(RequestException failure) {
        return failure.failure() == Failure.UNAVAILABLE || failure.failure() == Failure.UNKNOWN;
    }

    /** Its last worker may have died before it extended them, or a run that a rebuild lost may have released them. */
    private boolean hasLostAPin() {
        return !Sources.pinIds(saved.getSourcesMap()).stream().allMatch(pinId -> PinnedTable.isAlive(tenant, pinId));
    }

    private void startOver() {
        Map<String, Source> stale = saved.getSourcesMap();
        save(Map.of());
        Sources.releaseQuietly(tenant, stale);
    }

    /** The failure has ended DuckDB's transaction, so the search for a lost cause takes a round of its own. */
    private StatementOutcome roundOrItsCause(Function<Work, StatementOutcome> sandboxes) {
        try {
            return sandboxes.apply(this::round);
        } catch (RequestException failure) {
            if (!isCauseLost) {
                throw failure;
            }
            return sandboxes.apply(this::round);
        }
    }

    private StatementOutcome round(Sandbox sandbox, Scans scans) {
        SqlTransaction transaction = new SqlTransaction(statement.transaction(), gate);
        mayStartOver = !transaction.isOpen();
        if (saved.hasChange()) {
            return count(send(saved.getChange()), sandbox, scans);
        }
        try (Sources sources = new Sources(
                        tenant, new Sources.Pinning(tenant), transaction, saved.getSourcesMap(), this::save);
                Ticker _ = new Ticker(FIRST_RENEWAL, RENEWAL_INTERVAL, sources::renew)) {
            StatementContext session = new StatementContext(statement, tenant, sandbox, scans, sources, target);
            try {
                StatementOutcome outcome = switch (StatementCommits.checked(() -> Statements.plan(session))) {
                    case StatementPlan.Query query ->
                        new StatementOutcome(true, answer(query, sandbox), scans.filesRead(), scans.bytesRead());
                    case StatementPlan.Write _ when statement.describeOnly() -> new StatementOutcome(false, 0, 0, 0);
                    case StatementPlan.Write write -> count(land(write), sandbox, scans);
                };
                if (!hasHadEffect) {
                    transaction.changedNothing();
                }
                return outcome.continuing(
                        statement.describeOnly() ? statement.transaction() : sources.handOver(scans, statement.id()));
            } catch (RequestException failure) {
                mayStartOver &= !transaction.hasUsedTarget(target.uuid());
                if (mayPass(failure)) {
                    sources.renewInBackground();
                } else if (failure.failure() == Failure.INVALID && sources.mayHaveBeenRead()) {
                    transaction.failed();
                    attempt.failingAfterReads(sources.handOver(scans, statement.id()));
                }
                throw failure;
            }
        } catch (RequestException failure) {
            String message = scans.withLocations(failure.getMessage());
            throw message.equals(failure.getMessage())
                    ? failure
                    : failure.failure().because(message, failure);
        }
    }

    private long answer(StatementPlan.Query query, Sandbox sandbox) {
        if (isCauseLost) {
            sandbox.run(LostCause.rehearsalOf(query.sql()));
            throw Failure.INVALID.because(LostCause.NOT_REPEATED);
        }
        try {
            return sandbox.export(query.sql(), attempt.results());
        } catch (RequestException failure) {
            isCauseLost = LostCause.isBehind(failure.getMessage());
            throw failure;
        }
    }

    /** Some conflicts need only another request, as when a column was added meanwhile. */
    private long land(StatementPlan.Write write) {
        Change last = Change.getDefaultInstance();
        for (int proposal = 1; ; proposal++) {
            Change change;
            try {
                change = StatementCommits.checked(write.proposals());
            } catch (RequestException refused) {
                conflict = refused.failure() == Failure.CONFLICT ? refused : null;
                throw refused;
            }
            if (conflict != null && (change.equals(last) || proposal > MAX_PROPOSALS)) {
                throw conflict;
            }
            if (change.getMethod().isEmpty()) {
                return change.getRows();
            }
            last = change;
            Checkpoint next = Checkpoints.of(saved.getSourcesMap(), target, isPartlyDone)
                    .setChange(StatementCommits.seal(tenant, change, attempt.lastingKey()))
                    .build();
            attempt.saveBeforeCommit(next.toByteString());
            saved = next;
            try {
                return send(next.getChange());
            } catch (RequestException refused) {
                if (!refused.equals(conflict)) {
                    throw refused;
                }
            }
        }
    }

    private long send(Change change) {
        try {
            return StatementCommits.send(tenant, change, () -> hasHadEffect = true);
        } catch (RequestException refused) {
            isPartlyDone |= hasHadEffect;
            conflict = refused.failure() == Failure.CONFLICT ? refused : null;
            throw refused;
        }
    }

    /** The change has been made, so no failure here may pass for the statement's own. */
    private StatementOutcome count(long rows, Sandbox sandbox, Scans scans) {
        StatementOutcome outcome = new StatementOutcome(false, rows, scans.filesRead(), scans.bytesRead());
        attempt.landed(outcome);
        try {
            sandbox.export("SELECT %d::BIGINT AS count".formatted(rows), attempt.results());
        } catch (RuntimeException failure) {
            throw Failure.UNKNOWN.because("cannot give the result: " + Throwables.getRootCause(failure), failure);
        }
        return outcome;
    }

    private void save(Map<String, Source> sources) {
        Checkpoint next = Checkpoints.of(sources, target, isPartlyDone).build();
        if (isPartlyDone) {
            // A statement that is cancelled has changed nothing.
            attempt.saveBeforeCommit(next.toByteString());
        } else {
            attempt.save(next.toByteString());
        }
        saved = next;
    }
}
