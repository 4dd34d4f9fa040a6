package io.tallyhouse.tests.iceberg;

import static io.tallyhouse.tests.iceberg.StockClient.name;
import static io.tallyhouse.tests.iceberg.StockClient.readIds;
import static io.tallyhouse.tests.iceberg.StockClient.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostRepliesIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(3).with("iceberg.hold-seconds", 8);

    private final TenantCredentials credentials = CLUSTER.newTenant();
    private final Tenant tenant = CLUSTER.client().tenant(credentials);
    private final io.tallyhouse.client.Table nativeTable = Clicks.create(tenant, "events");
    private final TestNode leader = CLUSTER.leaderOf(nativeTable);
    private final TestNode gateway = CLUSTER.otherThan(leader).getFirst();
    private LossyProxy proxy;
    private RESTCatalog catalog;

    @BeforeEach
    void connect() throws IOException {
        proxy = new LossyProxy(gateway);
        catalog = StockClient.connect(proxy.url(), credentials, Map.of());
    }

    @AfterEach
    void close() throws Exception {
        catalog.close();
        proxy.close();
        CLUSTER.restartAndSettle();
    }

    @Test
    void aResendToANewLeaderMakesOneSnapshot() throws Exception {
        Table table = catalog.loadTable(name("events"));
        proxy.loseNextReply(500, leader::kill);

        table.newAppend().appendFile(write(table, 1)).commit();

        assertResendsSucceed();
        assertThat(nativeTable.head().snapshotId()).isEqualTo(1);
        assertThat(readIds(catalog.loadTable(name("events")))).containsExactly(1L);
    }

    @Test
    void committedFilesSurviveTheCleanUpOfAClientThatThinksItFailed() {
        Table table = catalog.loadTable(name("events"));
        DataFile file = write(table, 1);
        proxy.loseNextReply(400, () -> {});

        assertThatThrownBy(() -> table.newAppend().appendFile(file).commit()).isInstanceOf(BadRequestException.class);
        table.io().deleteFile(file.location());

        assertThat(readIds(catalog.loadTable(name("events")))).containsExactly(1L);
        assertThat(Clicks.readIds(nativeTable)).containsExactly(1L);
    }

    @Test
    void aResendSucceedsAfterItsTableWasRenamedAndItsFileCollected() throws Exception {
        nativeTable.updateProperties(change -> change.set("history.expire.max-snapshots-to-keep", "1"));
        Table table = catalog.loadTable(name("events"));
        DataFile file = write(table, 1);
        proxy.loseNextReply(400, () -> {});
        assertThatThrownBy(() -> table.newAppend().appendFile(file).commit()).isInstanceOf(BadRequestException.class);

        nativeTable.commit(Commit.replace(nativeTable.write(Clicks.rows(1)), List.of(file.location()))
                .readAt(1));
        await().atMost(TestCluster.PATIENCE)
                .until(() -> !table.io().newInputFile(file.location()).exists());
        tenant.renameTable(name("events"), name("moved"));
        assertResendsSucceed();
        Clicks.create(tenant, "events");
        assertResendsSucceed();

        assertThat(tenant.table(name("moved")).head().snapshotId()).isEqualTo(2);
        assertThat(tenant.table(name("events")).head().snapshotId()).isZero();
    }

    @Test
    void aKeyWithAnotherBodyIsRefused() throws Exception {
        proxy.loseNextReply(500, () -> {});
        catalog.loadTable(name("events"))
                .updateProperties()
                .set("owner", "sales")
                .commit();
        LossyProxy.Sent sent = proxy.lost();

        HttpResponse<String> reply =
                new LossyProxy.Sent(sent.path(), sent.headers(), sent.body().replace("sales", "legal")).sendTo(gateway);

        assertThat(reply.statusCode()).isEqualTo(400);
        assertThat(catalog.loadTable(name("events")).properties()).containsEntry("owner", "sales");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aResendOfAStagedCreateSucceeds(boolean withRows) throws Exception {
        Transaction create = catalog.buildTable(name("staged"), Clicks.SCHEMA).createTransaction();
        if (withRows) {
            create.newAppend().appendFile(write(create.table(), 1)).commit();
        }
        proxy.loseNextReply(500, () -> {});

        create.commitTransaction();

        tenant.renameTable(name("staged"), name("moved"));
        assertResendsSucceed();
        assertThat(catalog.listTables(Clicks.NAMESPACE)).containsExactly(name("events"), name("moved"));
        assertThat(readIds(catalog.loadTable(name("moved")))).hasSize(withRows ? 1 : 0);
    }

    @Test
    void aResendOfAnOvertakenReplacementDiscardsNothingMore() throws Exception {
        nativeTable.append(Clicks.rows(1));
        Transaction replace = catalog.buildTable(name("events"), Clicks.SCHEMA).replaceTransaction();
        replace.newAppend().appendFile(write(replace.table(), 2)).commit();
        StockClient.rewrite(catalog.loadTable(name("events")), 1);
        proxy.loseNextReply(500, () -> nativeTable.append(Clicks.rows(3)));

        replace.commitTransaction();

        assertResendsSucceed();
        assertThat(nativeTable.head().snapshotId()).isEqualTo(4);
        nativeTable.updateProperties(change -> change.set("history.expire.max-snapshots-to-keep", "1"));
        await().atMost(TestCluster.PATIENCE)
                .until(() -> Iterables.size(catalog.loadTable(name("events")).snapshots()) == 1);
        assertResendsSucceed();
        assertThat(readIds(catalog.loadTable(name("events")))).containsExactly(2L, 3L);
    }

    /** As Java resends, and as clients without request keys do. */
    private void assertResendsSucceed() throws Exception {
        for (LossyProxy.Sent resend : List.of(proxy.lost(), proxy.lost().withoutKey())) {
            HttpResponse<String> reply = resend.sendTo(gateway);
            assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
        }
    }
}
