package io.tallyhouse.bench.iceberg;

import com.google.common.base.Splitter;
import com.sun.security.auth.module.UnixSystem;
import io.tallyhouse.model.Failure;
import io.tallyhouse.runtime.PortRange;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An installed PostgreSQL, run on loopback in a scratch directory, with every commit synced. */
public record Postgres(Path programs) {
    private static final File DEBIAN_VERSIONS = new File("/usr/lib/postgresql");
    private static final String USER = "bench";
    private static final int SPARE_CONNECTIONS = 20;
    private static final Duration POLL = Duration.ofMillis(100);

    private static final String PRIMARY = "primary";

    /** As much memory as a node's heap, and checkpoints as rare as on a tuned server. */
    private static final List<String> QUORUM_OPTIONS = List.of(
            "--synchronous_standby_names=ANY 1 (*)",
            "--shared_buffers=3GB",
            "--min_wal_size=2GB",
            "--max_wal_size=2GB");

    /** PostgreSQL refuses to run as root. */
    private static final boolean AS_NOBODY = new UnixSystem().getUid() == 0;

    public static Postgres find(@Nullable Path given) {
        Stream<Path> onPath = Splitter.on(File.pathSeparator)
                .splitToStream(Objects.requireNonNullElse(System.getenv("PATH"), ""))
                .map(Path::of);
        Stream<Path> debian = Arrays.stream(Objects.requireNonNullElse(DEBIAN_VERSIONS.listFiles(), new File[0]))
                .sorted(Comparator.reverseOrder())
                .map(version -> version.toPath().resolve("bin"));
        return (given == null ? Stream.concat(onPath, debian) : Stream.of(given))
                .filter(directory -> Files.isExecutable(directory.resolve("initdb"))
                        && Files.isExecutable(directory.resolve("postgres")))
                .findFirst()
                .map(directory -> new Postgres(directory.toAbsolutePath()))
                .orElseThrow(() -> Failure.INVALID.because("PostgreSQL's initdb and postgres were not found. Install"
                        + " them (apt install postgresql, or conda-forge's postgresql), or give their directory"
                        + " with --postgres"));
    }

    public String version(Children children) throws IOException, InterruptedException {
        return children.run(command("postgres", "--version"));
    }

    /** Returns the properties with which a JDBC catalog reaches it. */
    public Map<String, String> start(Children children, int connections) throws IOException, InterruptedException {
        String password = initialize(children);
        return access(serve(children, PRIMARY, connections, List.of()), password);
    }

    /** The same with two standbys. A commit waits until the primary and either of them have synced it. */
    public Map<String, String> startQuorum(Children children, int connections)
            throws IOException, InterruptedException {
        String password = initialize(children);
        int port = serve(children, PRIMARY, connections, QUORUM_OPTIONS);
        for (String standby : List.of("standby1", "standby2")) {
            children.run(
                    command(
                            "pg_basebackup",
                            "-D" + standby,
                            "-h127.0.0.1",
                            "-p" + port,
                            "-U" + USER,
                            "--write-recovery-conf",
                            "--create-slot",
                            "--slot=" + standby,
                            "--checkpoint=fast"),
                    Map.of("PGPASSWORD", password));
            serve(children, standby, connections, QUORUM_OPTIONS);
        }
        return access(port, password);
    }

    /** Returns the password. */
    private String initialize(Children children) throws IOException, InterruptedException {
        Path home = children.directory();
        String password = UUID.randomUUID().toString();
        Files.writeString(home.resolve("password"), password);
        if (AS_NOBODY) {
            children.run(List.of("chown", "-R", "nobody", home.toString()));
        }
        children.run(command(
                "initdb",
                "-D",
                PRIMARY,
                "-U",
                USER,
                "--auth=scram-sha-256",
                "--pwfile=password",
                "--no-locale",
                "-EUTF8"));
        return password;
    }

    /** Returns the port. */
    private int serve(Children children, String name, int connections, List<String> options)
            throws IOException, InterruptedException {
        Path home = children.directory();
        Path log = home.resolve(name + ".log");
        try (PortRange ports = PortRange.reserveAny()) {
            List<String> command = command(
                    "postgres",
                    "-D" + home.resolve(name),
                    "--listen_addresses=127.0.0.1",
                    "--port=" + ports.first(),
                    "--unix_socket_directories=",
                    "--max_connections=" + (connections + SPARE_CONNECTIONS),
                    "--fsync=on",
                    "--synchronous_commit=on");
            command.addAll(options);
            Process server = children.start(new ProcessBuilder(command)
                    .directory(home.toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(log.toFile()));
            while (!Files.readString(log).contains("ready to accept")) {
                if (server.waitFor(POLL)) {
                    throw new IOException("PostgreSQL did not start: " + Files.readString(log));
                }
            }
            return ports.first();
        }
    }

    private static Map<String, String> access(int port, String password) {
        return Map.of(
                "uri",
                "jdbc:postgresql://127.0.0.1:" + port + "/postgres",
                "jdbc.user",
                USER,
                "jdbc.password",
                password);
    }

    private List<String> command(String program, String... arguments) throws IOException {
        List<String> command = new ArrayList<>();
        if (AS_NOBODY) {
            command.addAll(List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups"));
        }
        // Often only some of the programs are linked onto the path.
        command.add(programs.resolve("postgres")
                .toRealPath()
                .resolveSibling(program)
                .toString());
        command.addAll(List.of(arguments));
        return command;
    }
}
