package io.tallyhouse.tests.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.http.Timeouts;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestAuthority;
import io.tallyhouse.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class NewAuthorityIT {
    private static final String NAMES = "IP:127.0.0.1";

    private final TestAuthority.Issued served = TestAuthority.TRUSTED.issue(NAMES);
    private final Path trusted = Files.copy(
            TestAuthority.TRUSTED.certificate(),
            served.key().resolveSibling("for-" + served.certificate().getFileName()));

    @RegisterExtension
    final TestCluster cluster = new TestCluster(1).withTls(served).with("tls.ca", trusted);

    NewAuthorityIT() throws IOException {}

    @Test
    void sqlRunsAfterTheAuthorityIsChangedWithoutARestart() throws Exception {
        TenantCredentials credentials = cluster.newTenant();
        TestAuthority next = new TestAuthority();
        TestAuthority.Issued renewed = next.issue(NAMES);
        Files.write(trusted, Files.readAllBytes(next.certificate()), StandardOpenOption.APPEND);
        Files.copy(renewed.key(), served.key(), StandardCopyOption.REPLACE_EXISTING);
        Files.copy(renewed.certificate(), served.certificate(), StandardCopyOption.REPLACE_EXISTING);

        try (Tallyhouse house =
                Tallyhouse.connect(List.of(cluster.nodes().getFirst().url()), Timeouts.DEFAULT, next.trust())) {
            TenantSql sql = new TenantSql(credentials, house.tenant(credentials));
            await().atMost(TestCluster.PATIENCE)
                    .ignoreExceptions()
                    .until(() -> sql.tenant().tables(Clicks.NAMESPACE).findAny().isEmpty());
            TenantSql.awaitState(sql.queries().submit("CREATE TABLE t AS SELECT 1 AS n"), "finished");
            assertThat(sql.rows("FROM t")).containsExactly("[1]");
        }
    }
}
