package io.tallyhouse.query.engine.sandbox;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.engine.child.Order;
import io.tallyhouse.query.engine.child.OutputGate;
import io.tallyhouse.query.engine.child.PlanText;
import io.tallyhouse.query.engine.child.Reply;
import io.tallyhouse.query.engine.child.Report;
import io.tallyhouse.query.engine.child.Script;
import io.tallyhouse.query.engine.child.Stream;
import io.tallyhouse.query.engine.syntax.RefusedForms;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.TimeZones;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.regex.Pattern;

/** One child process with its directory. It runs one statement at a time, and only ever for one {@link Audience}. */
public final class Sandbox {
    /** Relative to the child's directory, as its SQL names them. It can only read the first. */
    public static final String INPUTS = "inputs";

    public static final String OUTPUTS = "scratch/outputs";

    static final String SCRATCH = "scratch";
    static final String LIBRARY = "libduckdb.so";

    private static final Duration READY_WITHIN = Duration.ofMinutes(2);
    private static final Duration STEP_INTERVAL = Duration.ofMillis(25);
    private static final Duration HARMLESS_CLOCK_ERROR = Duration.ofSeconds(1);
    private static final long HARMLESS_DISK_BYTES = 16 << 20;

    /** A statement that has used so much gives way to the node. A short one must not, or it starves on a busy machine. */
    private static final Duration PROMPT_CPU = Duration.ofSeconds(5);

    private static final Pattern OUTLASTS_A_TRANSACTION = Pattern.compile("(?i)^SET |setseed");

    private final Process process;
    private final Path home;
    private final Limits limits;
    private final Channel channel;
    private final CompletableFuture<Reply> lockedDown;
    private final Queue<CompletableFuture<Reply>> posted = new ConcurrentLinkedQueue<>();
    private final Set<String> passesLeftOut = new ConcurrentSkipListSet<>();
    private final Map<String, String> refusalsByPass = new ConcurrentHashMap<>();
    private final Queue<String> setUp = new ConcurrentLinkedQueue<>();
    private CompletableFuture<Reply> ready;
    private volatile boolean isInterrupted;
    private volatile int maxValueBytes = Integer.MAX_VALUE;

    /** A new one, with its settings, costs half as much as a small query. */
    private volatile boolean mayKeepConnection;

    private volatile Consumer<Report> scans = _ -> {};
    private volatile Consumer<Report> ranges = this::refuseRange;
    private volatile Instant forgetBy = Instant.MAX;
    private volatile Duration cpuAtBegin = Duration.ZERO;
    private volatile boolean isLowered;
    private volatile boolean isInUtc = true;

    Sandbox(Process process, Path home, Limits limits) {
        this.process = process;
        this.home = home;
        this.limits = limits;
        this.channel = new Channel(process, report -> (report.hasMissing() ? ranges : scans).accept(report));
        this.lockedDown = channel.ask(Order.newBuilder().setRun(script(Lockdown.script(limits))));
        // Its code is then loaded before a tenant waits for it.
        var _ = channel.ask(Order.newBuilder().setOpen("SELECT 1, 'a', now(), json_serialize_sql('SELECT 1')"));
        var _ = channel.ask(Order.newBuilder().setFetch(true));
        this.ready = channel.ask(Order.newBuilder().setReset(true));
    }

    public Path resolve(String relative) {
        return home.resolve(relative);
    }

    public Limits limits() {
        return limits;
    }

    /** Returns the first value of the last statement's result, or empty for NULL. */
    public String run(String... script) {
        return call(Order.newBuilder().setRun(script(List.of(script))))
                .getValue()
                .toStringUtf8();
    }

    /** As {@link #run}, and repeats a step for as long as the script runs. If the step fails, the process is ended. */
    public String runBeside(Runnable step, String sql) {
        CompletableFuture<Reply> reply = ask(Order.newBuilder().setRun(script(List.of(sql))));
        Reply notYet = Reply.newBuilder().setFraction(-1).build();
        while (await(reply.copy().completeOnTimeout(notYet, STEP_INTERVAL.toMillis(), TimeUnit.MILLISECONDS))
                .equals(notYet)) {
            try {
                step.run();
            } catch (RuntimeException failed) {
                // DuckDB deletes the files of a write that fails, and its error is then the one to report.
                try {
                    await(reply.copy().completeOnTimeout(notYet, 1, TimeUnit.SECONDS));
                } finally {
                    kill(Failure.UNAVAILABLE.because("the statement's files were not taken"));
                }
                throw failed;
            }
        }
        return await(reply).getValue().toStringUtf8();
    }

    /** Holds a write back at its {@link OutputGate}, or lets it go on. */
    public void holdOutput(boolean isHeld) {
        call(Order.newBuilder().setHoldOutput(isHeld));
    }

    /** Whether rows have come to that gate since this was last asked. */
    public boolean hasNewOutput() {
        return call(Order.newBuilder().setCountOutput(true)).getRows() > 0;
    }

    /** Those of its files that it certainly has closed. Their names must differ. */
    public List<String> closed(List<String> paths) {
        return ChildUsage.openFiles(process)
                .map(open -> paths.stream()
                        .filter(path -> !open.contains(Path.of(path).getFileName()))
                        .toList())
                .orElse(List.of());
    }

    /** Does not wait. If it fails, the next call fails with its error. */
    public void post(String sql) {
        postAll(List.of(sql));
    }

    public void postAll(List<String> script) {
        setUp.addAll(script);
        postUnnoted(script);
    }

    /** Defines a view, as {@link #post} would. Its files are this statement's alone, so it is no part of {@link #postedSoFar}. */
    public void defineOverFiles(String definition) {
        postUnnoted(List.of(definition));
    }

    /** In another process of the audience, these give a statement the same settings, macros and views. */
    public List<String> postedSoFar() {
        return List.copyOf(setUp);
    }

    /** It lasts for this statement. */
    public void useTimeZone(String zone) {
        isInUtc = ZoneId.of(zone).normalized().equals(ZoneOffset.UTC);
        if (!zone.equals(TimeZones.UTC)) {
            Dialect.inTimeZone(zone).forEach(this::post);
        }
    }

    /** This statement's present, if this machine's clock is off. */
    public void useClock(InstantSource agreed) {
        Instant now = agreed.instant();
        if (Duration.between(now, InstantSource.system().instant()).abs().compareTo(HARMLESS_CLOCK_ERROR) > 0) {
            Dialect.at(now).forEach(this::post);
        }
    }

    /** This statement does without these passes of the optimizer. */
    public void leaveOut(String... passes) {
        if (passesLeftOut.addAll(List.of(passes))) {
            post(optimizersWithout());
        }
        requireNeededPasses();
    }

    public boolean leavesOut(String pass) {
        return passesLeftOut.contains(pass);
    }

    /** Refuses the statement if another of its forms has this pass left out, now or later. */
    public void need(String pass, String formAndWayRound) {
        refusalsByPass.put(pass, formAndWayRound);
        requireNeededPasses();
    }

    private void requireNeededPasses() {
        refusalsByPass.forEach((pass, refusal) -> RefusedForms.refuseIf(leavesOut(pass), refusal));
    }

    /**
     * What DuckDB says of a query's plan, which may be that the query has a mistake. Empty if it has no form that can be read.
     *
     * @param passes of the optimizer, which are left out meanwhile
     */
    public Optional<JsonNode> plan(String query, boolean isOptimized, String... passes) {
        if (passes.length > 0) {
            postUnnoted(List.of(optimizersWithout(passes)));
        }
        Reply plan = call(Order.newBuilder().setPlan("""
                SELECT plan, strlen(plan)
                FROM (SELECT json_serialize_plan(%s, optimize := %b, skip_null := true, skip_empty := true) AS plan)""".formatted(Sql.string(query), isOptimized)));
        if (passes.length > 0) {
            postUnnoted(List.of(optimizersWithout()));
        }
        return PlanText.read(plan.getValue().toStringUtf8());
    }

    /** The setting that leaves out these passes, and those that this statement does without. */
    private String optimizersWithout(String... more) {
        return Optimizers.without(Sets.union(passesLeftOut, Set.of(more)).toArray(String[]::new));
    }

    public boolean isInUtc() {
        return isInUtc;
    }

    /** Outside the statement's transaction, and at any time. */
    public String runAside(String... sql) {
        return call(Order.newBuilder().setRunAside(script(List.of(sql))))
                .getValue()
                .toStringUtf8();
    }

    /** Does not wait either. */
    public void declare(Stream stream) {
        posted.add(channel.ask(Order.newBuilder().setDeclare(stream)));
    }

    /** Writes a query's result as an Arrow stream, and returns its number of rows. */
    public long export(String sql, OutputStream results) {
        call(Order.newBuilder().setOpen(sql));
        Reply piece = call(Order.newBuilder().setFetch(true));
        while (!piece.getIsLast()) {
            // The child makes the next piece while this one is kept.
            CompletableFuture<Reply> next = ask(Order.newBuilder().setFetch(true));
            write(piece.getValue(), results);
            piece = await(next);
        }
        write(piece.getValue(), results);
        return piece.getRows();
    }

    /** The first piece of a query's result, for which it is bound only once and run to its end. It ends the statement. */
    public Reply exportAtOnce(String sql) {
        Reply piece = call(Order.newBuilder().setExportAtOnce(sql));
        mayKeepConnection = !OUTLASTS_A_TRANSACTION.matcher(sql).find()
                && setUp.stream().noneMatch(OUTLASTS_A_TRANSACTION.asPredicate());
        return piece;
    }

    /** This statement fails at a longer syntax tree or plan, which would take ten times that of the heap once it is parsed. */
    public void limitValues(int bytes) {
        maxValueBytes = bytes;
    }

    /** From any thread: makes the statement fail, and leaves the process fit for another. */
    public void interrupt() {
        isInterrupted = true;
        var _ = channel.ask(Order.newBuilder().setInterrupt(true));
    }

    /** The listener gets the child's requests for batches, and must not block. */
    public void onScan(Consumer<Report> listener) {
        scans = listener;
    }

    public void answer(long id, String batchSql) {
        channel.send(Order.newBuilder().setId(id).setBatch(batchSql).build());
    }

    /** The same for the ranges that its inputs lack. Each must be answered or refused. */
    public void onMissingRange(Consumer<Report> listener) {
        ranges = listener;
    }

    /** @param bytes none if the input has them now */
    public void answerRange(Report question, ByteString bytes) {
        channel.send(Order.newBuilder()
                .setId(question.getId())
                .setRange(Reply.newBuilder().setValue(bytes))
                .build());
    }

    /** For a statement that has ended while DuckDB was reading ahead. It does not block. */
    public void refuseRange(Report question) {
        Order refusal = Order.newBuilder()
                .setId(question.getId())
                .setRange(Reply.newBuilder().setError("the statement has ended"))
                .build();
        Thread.startVirtualThread(() -> channel.send(refusal));
    }

    /** Negative if DuckDB cannot tell. */
    public void askProgress(DoubleConsumer listener) {
        var _ = channel.ask(Order.newBuilder().setProgress(true))
                .thenAccept(reply -> listener.accept(reply.getFraction()));
    }

    /** Its memory may hold rows that must be gone by then, so it is not kept idle any longer. */
    public void forgetBy(Instant time) {
        forgetBy = Comparators.min(forgetBy, time);
    }

    public long scratchBytes() {
        return ChildUsage.diskBytes(resolve(SCRATCH));
    }

    public Duration statementCpu() {
        return ChildUsage.cpu(process).minus(cpuAtBegin);
    }

    /** Slows or ends the process if it has taken more than it may. */
    public void enforceLimits() {
        if (statementCpu().compareTo(PROMPT_CPU) > 0) {
            isLowered = true;
            Restraints.lowerPriority(process);
        }
        long diskBytes = scratchBytes();
        if (ChildUsage.residentBytes(process) > limits.residentBytes()) {
            kill(Failure.TOO_LARGE.because("the statement needs more memory than sql.memory-bytes allows"));
        } else if (diskBytes > limits.diskBytes()) {
            kill(Limits.diskExceeded());
        } else if (diskBytes > HARMLESS_DISK_BYTES && limits.disk().spareBytes() < 0) {
            kill(Failure.UNAVAILABLE.because("the worker's disk has less free than sql.reserved-bytes"));
        }
    }

    /** Whatever waits for the child fails with this reason. */
    public void kill(RequestException reason) {
        channel.kill(reason);
    }

    boolean isUsableAt(Instant now) {
        return channel.isOpen() && !isLowered && now.isBefore(forgetBy);
    }

    long residentBytes() {
        return ChildUsage.residentBytes(process);
    }

    /** Starts a statement. It fails unless the guards are up and the last one has been undone. */
    public void begin() {
        Reply tooSlow =
                Reply.newBuilder().setError("its process does not answer").build();
        try {
            await(ready.completeOnTimeout(tooSlow, READY_WITHIN.toSeconds(), TimeUnit.SECONDS));
            await(lockedDown);
        } catch (RequestException unfit) {
            kill(unfit);
            throw unfit;
        }
        if (cpuAtBegin.isZero() && limits.confined()) {
            Restraints.capMemory(process, limits.mappedBytes());
            Restraints.capEachFile(process, limits.diskBytes());
        }
        cpuAtBegin = ChildUsage.cpu(process);
        // Only now, since DuckDB's now() is the start of the transaction.
        postUnnoted(List.of("BEGIN"));
    }

    public void clearOutputs() {
        ChildUsage.delete(resolve(OUTPUTS));
    }

    void reset() {
        scans = _ -> {};
        ranges = this::refuseRange;
        posted.clear();
        setUp.clear();
        passesLeftOut.clear();
        refusalsByPass.clear();
        clearOutputs();
        if (mayKeepConnection && !isInterrupted) {
            ready = channel.ask(Order.newBuilder().setRun(script(List.of("ROLLBACK"))));
        } else {
            // This setting outlasts a connection, and a statement may have failed while it had changed it.
            Order.Builder restore = Order.newBuilder().setRun(script(List.of(Optimizers.without())));
            ready = channel.ask(Order.newBuilder().setReset(true))
                    .thenCombine(channel.ask(restore), (first, second) -> first.hasError() ? first : second);
        }
        mayKeepConnection = false;
        isInterrupted = false;
        maxValueBytes = Integer.MAX_VALUE;
    }

    void discard() {
        kill(Failure.UNAVAILABLE.because("the worker has ended the statement's process"));
        process.onExit().join();
        process.destroy();
        ChildUsage.delete(home);
    }

    private void postUnnoted(List<String> script) {
        posted.add(channel.ask(Order.newBuilder().setRun(script(script))));
    }

    private Reply call(Order.Builder order) {
        Reply reply = await(ask(order));
        if (reply.getValue().size() > maxValueBytes) {
            throw Failure.TOO_LARGE.because("a plan or a result has over %d bytes".formatted(maxValueBytes));
        }
        return reply;
    }

    private CompletableFuture<Reply> ask(Order.Builder order) {
        if (isInterrupted) {
            throw Failure.UNAVAILABLE.because("the statement was stopped");
        }
        CompletableFuture<Reply> reply = channel.ask(order);
        for (CompletableFuture<Reply> earlier = posted.poll(); earlier != null; earlier = posted.poll()) {
            await(earlier);
        }
        return reply;
    }

    private Reply await(CompletableFuture<Reply> pending) {
        Reply reply;
        try {
            reply = pending.get();
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
            RequestException reason = Failure.UNAVAILABLE.because("the statement was stopped");
            kill(reason);
            throw reason;
        } catch (ExecutionException ended) {
            throw (RequestException) Objects.requireNonNull(ended.getCause());
        }
        if (reply.hasError()) {
            RequestException failure = Lockdown.failure(GuardFailures.plain(reply.getError()));
            if (failure.failure() != Failure.INVALID) {
                kill(failure);
            }
            throw failure;
        }
        return reply;
    }

    private static Script script(List<String> sql) {
        return Script.newBuilder().addAllSql(sql).build();
    }

    /** A query that is left halfway may be waiting for a batch, and could then never be undone. */
    private void write(ByteString piece, OutputStream results) {
        boolean isKept = false;
        try {
            piece.writeTo(results);
            isKept = true;
        } catch (IOException problem) {
            throw new UncheckedIOException("cannot keep the result", problem);
        } finally {
            if (!isKept) {
                kill(Failure.UNAVAILABLE.because("the result was not taken"));
            }
        }
    }
}
