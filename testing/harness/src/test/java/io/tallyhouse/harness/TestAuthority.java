package io.tallyhouse.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.client.http.Trust;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;

/** A certificate authority that lasts for one run of the tests, made with the commands in docs/guides/security.md. */
public final class TestAuthority {
    public static final TestAuthority TRUSTED = new TestAuthority();

    private static final String NEW_KEY = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 ";

    /** A node's two files. */
    public record Issued(Path certificate, Path key) {}

    private final Path directory;
    private final AtomicInteger issued = new AtomicInteger();

    public TestAuthority() {
        try {
            directory = Files.createTempDirectory(Files.createDirectories(Path.of("target")), "authority")
                    .toAbsolutePath();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
        openssl(NEW_KEY + "-subj /CN=authority -keyout ca.key -out ca.pem");
    }

    public Path certificate() {
        return directory.resolve("ca.pem");
    }

    public SSLContext trust() {
        try {
            return Trust.only(certificate());
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    /** @param names as {@code IP:127.0.0.1} or {@code DNS:node1} */
    public Issued issue(String names) {
        String name = "node" + issued.incrementAndGet();
        openssl(NEW_KEY + "-subj /CN=%s -keyout %s.key -out %s.pem -CA ca.pem -CAkey ca.key".formatted(name, name, name)
                + " -addext basicConstraints=CA:FALSE -addext subjectAltName=" + names);
        return new Issued(directory.resolve(name + ".pem"), directory.resolve(name + ".key"));
    }

    private void openssl(String arguments) {
        try {
            Process process = new ProcessBuilder(("openssl " + arguments).split(" "))
                    .directory(directory.toFile())
                    .redirectErrorStream(true)
                    .start();
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);
            assertThat(process.onExit().join().exitValue()).as(output).isZero();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }
}
