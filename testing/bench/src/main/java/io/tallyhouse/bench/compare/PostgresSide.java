package io.tallyhouse.bench.compare;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.tallyhouse.bench.data.EventEntries;
import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.bench.iceberg.Children;
import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Timings;
import io.tallyhouse.bench.load.Verdict;
import io.tallyhouse.runtime.Scheduling;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Queue;
import java.util.ServiceLoader;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.iceberg.util.UUIDUtil;

/** PostgreSQL as catalog and store: one call of a function keeps a file's bytes and commits it. */
public final class PostgresSide implements ComparedSide, AutoCloseable {
    private final Children servers;
    private final int connections;
    private final URLClassLoader libraries;
    private final Deque<Connection> idle = new ConcurrentLinkedDeque<>();

    /** The snapshot id of each acknowledged file of the last plan, by its serial. */
    private final Map<Integer, Long> acknowledged = new ConcurrentHashMap<>();

    private final Queue<String> errors = new ConcurrentLinkedQueue<>();
    private int firstFile;

    /** @param access as {@code Postgres.startQuorum} gives it */
    public PostgresSide(Children servers, Map<String, String> access, int connections, int tables)
            throws IOException, SQLException {
        this.servers = servers;
        this.connections = connections;
        List<URL> jars = new ArrayList<>();
        for (String jar : Splitter.on(File.pathSeparator).split(Children.libraries())) {
            jars.add(Path.of(jar).toUri().toURL());
        }
        libraries = new URLClassLoader(jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
        Driver driver = ServiceLoader.load(Driver.class, libraries).stream()
                .filter(provider -> provider.type().getName().equals("org.postgresql.Driver"))
                .findAny()
                .orElseThrow(() -> new IOException("PostgreSQL's JDBC driver comes only with a build from source"))
                .get();
        Properties login = new Properties();
        login.setProperty("user", access.get("jdbc.user"));
        login.setProperty("password", access.get("jdbc.password"));
        while (idle.size() < connections) {
            idle.add(driver.connect(access.get("uri"), login));
        }
        try (Statement statement = idle.element().createStatement()) {
            statement.execute(Resources.toString(Resources.getResource(PostgresSide.class, "catalog.sql"), UTF_8));
            statement.execute("INSERT INTO heads SELECT generate_series(0, " + (tables - 1) + ")");
        }
    }

    @Override
    public String name() {
        return "postgres";
    }

    @Override
    public long cpuNanos() {
        return servers.cpuNanos();
    }

    @Override
    public Timings write(Plan plan, RunClock clock) throws InterruptedException {
        acknowledged.clear();
        errors.clear();
        firstFile = plan.firstFile();
        Timings times = new Timings(plan);
        EventEntries entries = new EventEntries(EventFile.schema(plan.workload().maxColumns()));
        try (ExecutorService callers = Executors.newFixedThreadPool(
                connections,
                Scheduling.PROMPT.threads(Thread.ofPlatform().daemon().factory()))) {
            for (int next = plan.history(); next < plan.commits(); next++) {
                int index = next;
                Plan.Entry commit = plan.commit(index);
                long dueNanos = clock.awaitUnlessPast(commit.dueNanos());
                callers.execute(
                        () -> times.record(index, append(commit.table(), plan.file(commit, 0), entries), dueNanos));
            }
        }
        return times;
    }

    private boolean append(int table, EventFile file, EventEntries entries) {
        byte[] content = file.parquet();
        Connection connection = idle.pop();
        // The driver keeps the statement prepared.
        try (PreparedStatement call = connection.prepareStatement("SELECT append(?, ?, ?, ?, ?, ?)")) {
            call.setInt(1, table);
            call.setObject(2, UUIDUtil.generateUuidV7());
            call.setInt(3, file.serial());
            call.setInt(4, file.rows());
            call.setBytes(
                    5, entries.describe(file, file.location(""), content.length).toByteArray());
            call.setBytes(6, content);
            try (ResultSet answer = call.executeQuery()) {
                answer.next();
                acknowledged.put(file.serial(), answer.getLong(1));
            }
            return true;
        } catch (SQLException failed) {
            errors.add("PostgreSQL refused a write: " + failed.getMessage());
            return false;
        } finally {
            idle.push(connection);
        }
    }

    @Override
    public Verdict check() {
        List<String> problems = new ArrayList<>(errors);
        Map<Integer, Long> unseen = new HashMap<>(acknowledged);
        try (Statement statement = idle.element().createStatement();
                ResultSet files =
                        statement.executeQuery("SELECT serial, snapshot_id FROM files WHERE serial >= " + firstFile)) {
            while (files.next()) {
                if (!Objects.equals(unseen.remove(files.getInt(1)), files.getLong(2))) {
                    problems.add("PostgreSQL's file " + files.getInt(1) + " is not as it was acknowledged");
                }
            }
        } catch (SQLException failed) {
            problems.add("PostgreSQL could not be read: " + failed.getMessage());
        }
        unseen.keySet().forEach(serial -> problems.add("PostgreSQL lacks the acknowledged file " + serial));
        return Verdict.of(acknowledged.size(), problems);
    }

    @Override
    public void close() throws IOException, SQLException {
        try (libraries) {
            for (Connection connection : idle) {
                connection.close();
            }
        }
    }
}
