package io.tallyhouse.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.query.engine.write.StatementCommits;
import io.tallyhouse.torture.MissingUploads;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

class SqlSweptFilesIT {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster(1).with("maintenance.poll-ms", 100).with("orphan.grace-seconds", 5);

    @Test
    void aWriteWhoseFilesWereSweptBeforeItsCommitStartsOver(@TempDir Path scratch) {
        Tenant tenant = CLUSTER.client().tenant(CLUSTER.newTenant());
        ListAppender<ILoggingEvent> log = new ListAppender<>();
        log.start();
        ((Logger) LoggerFactory.getLogger(StatementCommits.class)).addAppender(log);
        try (TestEngine engine = new TestEngine(scratch, Map.of("sql.idle-processes", 1))) {
            engine.query(tenant, "CREATE TABLE t (n INT)").finish();
            TestEngine.Query insert = engine.query(tenant, "INSERT INTO t VALUES (1)");
            insert.beforeCommit = () -> await().atMost(TestCluster.PATIENCE)
                    .until(() -> CLUSTER.counter("tallyhouse_collection_deleted_objects_total") > 0);
            insert.finish();

            TestEngine.Query select = engine.query(tenant, "FROM t");
            select.finish();
            assertThat(select.rows()).containsExactly("1");
        }
        assertThat(log.list.stream()
                        .flatMap(line ->
                                MissingUploads.ageIn(line.getInstant() + " " + line.getFormattedMessage()).stream()))
                .isNotEmpty()
                .allMatch(age -> age.toSeconds() >= 5 && age.toMinutes() < 5);
    }
}
