package io.tallyhouse.query.engine.child;

import static java.lang.foreign.ValueLayout.ADDRESS;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** The process that runs DuckDB for one tenant. It knows nothing of tables: it runs the SQL that the worker sends. */
public final class ChildMain {
    /** DuckDB's parser and binder recurse. */
    private static final long STACK_BYTES = 64 << 20;

    private static final List<String> SETTINGS =
            List.of("SET enable_progress_bar_print = false", "SET enable_progress_bar = true");

    private final WorkerChannel worker = new WorkerChannel();
    private final Executor inTurn = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().stackSize(STACK_BYTES).factory());
    private final Executor aside = Executors.newCachedThreadPool();
    private final MemorySegment database;
    private final ScanFunction scans;
    private final OutputGate gate = new OutputGate();
    private volatile DuckConnection connection;
    private @Nullable ArrowExport export;

    private ChildMain() {
        MemorySegment out = Arena.global().allocate(ADDRESS);
        CApi.CREATE_CONFIG.call(out);
        MemorySegment config = out.get(ADDRESS, 0);
        // The worker sets these later. Until then DuckDB would start five threads for each of the machine's cores.
        for (String pool : List.of("threads", "async_threads")) {
            CApi.SET_CONFIG.call(
                    config, Arena.global().allocateFrom(pool), Arena.global().allocateFrom("1"));
        }
        if (CApi.OPEN_EXT.number(MemorySegment.NULL, out, config, MemorySegment.NULL) != 0) {
            throw new DuckException("cannot open a database");
        }
        database = out.get(ADDRESS, 0);
        connection = new DuckConnection(database);
        scans = new ScanFunction(database, worker);
        scans.register(connection);
        JsonLabel.register(connection);
        DrawNumbers.register(connection);
        StrayFields.register(connection);
        NumberKeys.register(connection);
        gate.register(connection);
    }

    /** Takes the path of DuckDB's library. It ends with its input, and so with the worker. */
    public static void main(String[] arguments) throws IOException {
        Thread.setDefaultUncaughtExceptionHandler((_, problem) -> {
            System.err.println(problem);
            Runtime.getRuntime().halt(1);
        });
        CApi.load(Path.of(arguments[0]));
        ChildMain child = new ChildMain();
        if (SparseInput.IS_SUPPORTED) {
            DemandReads.install(Path.of(arguments[0]), child.worker);
        }
        for (int first = System.in.read(); first >= 0; first = System.in.read()) {
            // Parsing from the stream would copy a range in pieces of 4 KB.
            byte[] order = new byte[CodedInputStream.readRawVarint32(first, System.in)];
            if (System.in.readNBytes(order, 0, order.length) == order.length) {
                child.accept(Order.parseFrom(order));
            }
        }
        Runtime.getRuntime().halt(0);
    }

    private void accept(Order order) {
        switch (order.getKindCase()) {
            case BATCH, RANGE -> worker.answered(order);
            case PROGRESS, INTERRUPT, HOLD_OUTPUT, COUNT_OUTPUT -> obey(order);
            case RUN_ASIDE -> aside.execute(() -> obey(order));
            default -> inTurn.execute(() -> obey(order));
        }
    }

    private void obey(Order order) {
        Reply reply;
        try {
            reply = replyTo(order);
        } catch (IOException | RuntimeException problem) {
            reply = Reply.newBuilder().setError(DuckException.describe(problem)).build();
        }
        worker.reply(order.getId(), reply);
    }

    private Reply replyTo(Order order) throws IOException {
        Reply.Builder reply = Reply.newBuilder();
        switch (order.getKindCase()) {
            case RESET -> reset();
            case RUN ->
                reply.setValue(
                        ByteString.copyFromUtf8(connection.run(order.getRun().getSqlList())));
            case RUN_ASIDE -> {
                try (DuckConnection own = new DuckConnection(database)) {
                    reply.setValue(
                            ByteString.copyFromUtf8(own.run(order.getRunAside().getSqlList())));
                }
            }
            case PLAN -> {
                try (Result plan = connection.whole(order.getPlan())) {
                    reply.setValue(plan.firstValue(PlanText::shortened));
                }
            }
            case DECLARE -> scans.declare(order.getDeclare(), connection);
            case OPEN -> {
                closeExport();
                export = new ArrowExport(connection.stream(order.getOpen()));
            }
            case EXPORT_AT_ONCE -> {
                try (ArrowExport whole = new ArrowExport(connection.whole(order.getExportAtOnce()))) {
                    reply.mergeFrom(whole.next());
                }
            }
            case INTERRUPT -> interrupt();
            case FETCH -> reply.mergeFrom(Objects.requireNonNull(export).next());
            case PROGRESS -> reply.setFraction(progress());
            case COUNT_OUTPUT -> reply.setRows(gate.takeCount());
            case HOLD_OUTPUT -> gate.hold(order.getHoldOutput());
            default -> throw new IllegalArgumentException("no such order");
        }
        return reply.build();
    }

    private synchronized double progress() {
        return connection.progress();
    }

    private synchronized void interrupt() {
        connection.interrupt();
    }

    private void reset() {
        closeExport();
        DuckConnection last = connection;
        synchronized (this) {
            connection = new DuckConnection(database);
        }
        last.close();
        scans.forgetStreams();
        connection.run(SETTINGS);
    }

    private void closeExport() {
        if (export != null) {
            export.close();
            export = null;
        }
    }
}
