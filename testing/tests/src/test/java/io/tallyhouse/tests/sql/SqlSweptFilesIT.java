package io.tallyhouse.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.Tenant;
import io.tallyhouse.harness.TestCluster;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class SqlSweptFilesIT {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster(1).with("maintenance.poll-ms", 100).with("orphan.grace-seconds", 5);

    @Test
    void aWriteWhoseFilesWereSweptBeforeItsCommitStartsOver(@TempDir Path scratch) {
        Tenant tenant = CLUSTER.client().tenant(CLUSTER.newTenant());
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
    }
}
