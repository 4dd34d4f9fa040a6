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
        Path home = children.directory();
        String password = UUID.randomUUID().toString();
        Files.writeString(home.resolve("password"), password);
        if (AS_NOBODY) {
            children.run(List.of("chown", "-R", "nobody", home.toString()));
        }
        String data = home.resolve("postgres").toString();
        children.run(command(
                "initdb",
                "-D",
                data,
                "-U",
                USER,
                "--auth=scram-sha-256",
                "--pwfile=password",
                "--no-locale",
                "-EUTF8"));
        Path log = home.resolve("postgres.log");
        try (PortRange ports = PortRange.reserveAny()) {
            Process server = children.start(new ProcessBuilder(command(
                            "postgres",
                            "-D" + data,
                            "--listen_addresses=127.0.0.1",
                            "--port=" + ports.first(),
                            "--unix_socket_directories=",
                            "--max_connections=" + (connections + SPARE_CONNECTIONS),
                            "--fsync=on",
                            "--synchronous_commit=on"))
                    .directory(home.toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(log.toFile()));
            while (!Files.readString(log).contains("ready to accept connections")) {
                if (server.waitFor(POLL)) {
                    throw new IOException("PostgreSQL did not start: " + Files.readString(log));
                }
            }
            return Map.of(
                    "uri",
                    "jdbc:postgresql://127.0.0.1:" + ports.first() + "/postgres",
                    "jdbc.user",
                    USER,
                    "jdbc.password",
                    password);
        }
    }

    private List<String> command(String program, String... arguments) {
        List<String> command = new ArrayList<>();
        if (AS_NOBODY) {
            command.addAll(List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups"));
        }
        command.add(programs.resolve(program).toString());
        command.addAll(List.of(arguments));
        return command;
    }
}
