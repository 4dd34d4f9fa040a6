package io.tallyhouse.tests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.harness.TestAuthority;
import io.tallyhouse.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The command line against a cluster with TLS. */
class AccessCommandsIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(1).withTls(TestAuthority.TRUSTED.issue("IP:127.0.0.1"));

    @TempDir
    Path files;

    @Test
    void anAdminHandsOutAndEndsAccessAndTheOperatorReplacesItsToken() throws IOException, InterruptedException {
        assertThat(cluster.counter("tls_certificate_left_seconds")).isPositive();
        local("tenant create acme").lines();
        local("namespace create web --tenant acme").lines();
        Path reader = Files.write(
                files.resolve("reader.json"),
                local("credential create dashboards --role read --tenant acme").lines());
        String url = " --url " + cluster.nodes().getFirst().url();
        String remote = url + " --ca-file " + TestAuthority.TRUSTED.certificate();
        Function<String, CommandRun> asReader = words -> CommandRun.of(words + remote + " --credentials", reader);

        assertThat(asReader.apply("namespace list").lines()).hasSize(1);
        assertThat(asReader.apply("namespace create more").err()).contains("needs the role write");
        assertThat(CommandRun.of("namespace list --timeout 1" + url + " --credentials", reader)
                        .err())
                .contains("certificate is not trusted");

        local("tenant suspend acme").lines();
        assertThat(asReader.apply("namespace list").err()).contains("suspended");
        local("tenant resume acme").lines();
        local("credential rotate default --overlap-seconds 0 --tenant acme").lines();
        local("credential revoke dashboards --tenant acme --as-operator").lines();
        assertThat(asReader.apply("namespace list").err()).contains("not valid");
        assertThat(local("credential list --tenant acme").lines())
                .singleElement()
                .asString()
                .contains("default");
        // However many attempts the client made, each change is here once.
        assertThat(local("audit-log admin --after 2 --tenant acme").lines())
                .map(AccessCommandsIT::action)
                .containsExactly("suspend", "resume", "rotate-credential", "revoke-credential");
        assertThat(local("audit-log ddl --tenant acme").json().get("action").asText())
                .isEqualTo("create-namespace");

        Path oldToken = Files.writeString(files.resolve("token"), cluster.adminToken());
        local("new-admin-token").lines();
        await().atMost(TestCluster.PATIENCE)
                .until(() -> CommandRun.of("tenant list" + remote + " --admin-token-file", oldToken)
                        .err()
                        .contains("not valid"));
        // Each attempt is recorded, and the client sends a second one beside a slow first.
        assertThat(local("audit-log operator").lines().stream()
                        .map(AccessCommandsIT::action)
                        .distinct())
                .containsExactly(
                        "POST /admin/v1/tenants",
                        "POST /admin/v1/tenants/{tenant}/suspend",
                        "POST /admin/v1/tenants/{tenant}/resume",
                        "DELETE /admin/v1/tenants/{tenant}/credentials/{credential}");
        local("bench commit --rate 20 --seconds 1 --warm-up 1 --tables 2 --files 2")
                .lines();
    }

    private static String action(String entry) {
        return entry.replaceAll(".*\"action\":\"([^\"]*)\".*", "$1");
    }

    private CommandRun local(String words) {
        return CommandRun.of(words + " --dir", cluster.directory());
    }
}
