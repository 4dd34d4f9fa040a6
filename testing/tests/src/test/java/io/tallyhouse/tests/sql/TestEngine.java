package io.tallyhouse.tests.sql;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.bench.query.ArrowRows;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.query.engine.Attempt;
import io.tallyhouse.query.engine.Checkpoint;
import io.tallyhouse.query.engine.DuckEngine;
import io.tallyhouse.query.engine.Statement;
import io.tallyhouse.query.engine.StatementOutcome;
import io.tallyhouse.query.engine.sandbox.Audience;
import io.tallyhouse.query.engine.statement.Sources;
import io.tallyhouse.runtime.Settings;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.util.UUIDUtil;

/** The real engine and its real children, driven as a worker drives it, so that a test can act between its steps. */
final class TestEngine implements AutoCloseable {
    /** One query, which may be attempted several times. */
    final class Query implements Attempt {
        Runnable afterSave = () -> {};
        Runnable beforeCommit = () -> {};
        Runnable afterSaveBeforeCommit = () -> {};
        OutputStream sink;
        StatementOutcome landed;
        boolean readOnly;
        UUID lastingKey = UUIDUtil.generateUuidV7();
        boolean describeOnly;
        String timeZone = "";
        String transaction = "";
        InstantSource clock = InstantSource.system();
        Set<String> grants = Set.of();
        volatile double progress;
        volatile ByteString checkpoint = ByteString.EMPTY;

        private final UUID id = UUIDUtil.generateUuidV7();
        private final Tenant tenant;
        private final String sql;
        private final ByteArrayOutputStream results = new ByteArrayOutputStream();

        private Query(Tenant tenant, String sql) {
            this.tenant = tenant;
            this.sql = sql;
        }

        StatementOutcome attempt() {
            results.reset();
            try {
                return engine.run(
                        tenant,
                        new Statement(
                                id,
                                new Audience(tenant.name(), grants),
                                sql,
                                "app",
                                timeZone,
                                readOnly,
                                describeOnly,
                                transaction),
                        this);
            } catch (InterruptedException stopped) {
                throw new IllegalStateException("interrupted", stopped);
            }
        }

        StatementOutcome finish() {
            try {
                return attempt();
            } finally {
                releasePins();
            }
        }

        void releasePins() {
            engine.release(tenant, checkpoint);
        }

        String firstPinId() throws InvalidProtocolBufferException {
            return Sources.pinIds(Checkpoint.parseFrom(checkpoint).getSourcesMap())
                    .getFirst();
        }

        List<String> rows() {
            return ArrowRows.of(results.toByteArray());
        }

        @Override
        public ByteString checkpoint() {
            return checkpoint;
        }

        @Override
        public void save(ByteString saved) {
            checkpoint = saved;
            Runnable once = afterSave;
            afterSave = () -> {};
            once.run();
        }

        @Override
        public void saveBeforeCommit(ByteString saved) {
            Runnable once = beforeCommit;
            beforeCommit = () -> {};
            once.run();
            checkpoint = saved;
            once = afterSaveBeforeCommit;
            afterSaveBeforeCommit = () -> {};
            once.run();
        }

        @Override
        public void landed(StatementOutcome outcome) {
            landed = outcome;
        }

        @Override
        public Optional<UUID> lastingKey() {
            return Optional.of(lastingKey);
        }

        @Override
        public InstantSource clock() {
            return clock;
        }

        @Override
        public void progress(double fraction) {
            progress = fraction;
        }

        @Override
        public OutputStream results() {
            return sink == null ? results : sink;
        }
    }

    private final Path directory;
    private final MeterRegistry metrics = new SimpleMeterRegistry();
    private final DuckEngine engine;

    volatile Level level = Level.NEWEST;

    TestEngine(Path parent, Map<String, Object> settings) {
        Map<String, String> given = new HashMap<>(Map.of("sql.threads", "4", "sql.memory-bytes", "1000000000"));
        settings.forEach((key, value) -> given.put(key, value.toString()));
        directory = parent.resolve("engine-" + UUID.randomUUID());
        engine = DuckEngine.start(new Settings(given), directory, () -> level, metrics);
    }

    Query query(Tenant tenant, String sql) {
        return new Query(tenant, sql);
    }

    StatementOutcome run(Tenant tenant, String sql) {
        return query(tenant, sql).finish();
    }

    List<String> rows(Tenant tenant, String sql) {
        Query query = query(tenant, sql);
        query.finish();
        return query.rows();
    }

    long fetchedBytes() {
        return (long) metrics.counter("tallyhouse.sql.fetched.bytes").count();
    }

    /** Files come and go meanwhile, and one that has gone counts as empty. */
    List<Path> files(String part) {
        try (Stream<Path> all = Files.walk(directory.resolve(part))) {
            return all.filter(Files::isRegularFile).toList();
        } catch (IOException | UncheckedIOException vanished) {
            return files(part);
        }
    }

    List<ProcessHandle> children() {
        return ProcessHandle.current()
                .children()
                .filter(child -> {
                    try {
                        return Files.readSymbolicLink(Path.of("/proc/" + child.pid() + "/cwd"))
                                .startsWith(directory);
                    } catch (IOException ended) {
                        return false;
                    }
                })
                .toList();
    }

    @Override
    public void close() {
        engine.close();
    }
}
