package io.tallyhouse.tests.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.MeteredUsage;
import io.tallyhouse.client.Query;
import io.tallyhouse.client.QueryStatus;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.tests.client.CommandRun;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.util.UUIDUtil;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Metering and quotas, as an operator and a tenant meet them. */
class BillingIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(1).with("sql.threads", 1).with("metering.report-seconds", 1);

    private static final MeteredUsage.Period ALWAYS = new MeteredUsage.Period("2020-01", null, "period");
    private static final String BUSY = "SELECT max(hash(range)) FROM range(50000000)";

    private final TenantSql sql = TenantSql.newTenant(CLUSTER);
    private final Tenant tenant = sql.tenant();
    private final Table table = tenant.createTable(
            TableIdentifier.of(Clicks.NAMESPACE, "t"),
            Clicks.SCHEMA,
            PartitionSpec.unpartitioned(),
            Map.of("compaction.enabled", "false"));

    @Test
    void sqlIsBilledWhatItsRecordsSay() {
        table.append(Clicks.rows(1, 2));
        List<QueryStatus> records = Stream.of(BUSY, "FROM t")
                .map(text -> sql.queries().run(text).status())
                .toList();
        long bytes = records.getLast().requireResult().bytesRead();

        MeteredUsage invoice = awaitInvoice(line -> line.queries() >= 2 && line.bytesRead() >= bytes);
        assertThat(bytes).isPositive();
        assertThat(invoice)
                .extracting(MeteredUsage::queries, MeteredUsage::bytesRead)
                .containsExactly(2L, bytes);
        assertThat(invoice.cpuSeconds().doubleValue())
                .isPositive()
                .isCloseTo(records.stream().mapToDouble(QueryStatus::cpuSeconds).sum(), Offset.offset(0.0001));
    }

    @Test
    void theOperatorGetsEveryTenantAsCsvAndATenantOnlyItself() throws IOException, InterruptedException {
        table.append(Clicks.rows(1, 2));
        Tenant gone = CLUSTER.client().tenant(CLUSTER.newTenant());
        Clicks.create(gone, "t").append(Clicks.rows(1));
        CLUSTER.admin().deleteTenant(gone.name());
        awaitInvoice(line -> line.events() == 2);
        await().atMost(TestCluster.PATIENCE)
                .until(() -> CLUSTER.admin()
                        .metering(ALWAYS)
                        .anyMatch(line -> line.tenant().equals(gone.name()) && line.events() == 1));

        URI route = CLUSTER.nodes().getFirst().url().resolve("/admin/v1/metering?from=2020-01&by=period&format=csv");
        List<String> csv = RawHttp.send("GET", route, CLUSTER.adminToken(), "")
                .body()
                .lines()
                .toList();
        List<String> printed = CommandRun.of(
                        "metering --from 2020-01 --by period --csv --tenant %s --dir".formatted(tenant.name()),
                        CLUSTER.directory())
                .lines();
        assertThat(printed).hasSize(2).first().isEqualTo(csv.getFirst());
        assertThat(List.of(printed, csv))
                .allSatisfy(lines -> assertThat(lines)
                        .anyMatch(line -> line.matches(tenant.name() + ",\\d+,[^,]+Z,\\d+,\\d+,2,\\d+,1,0,0[.0]*,0")));
        assertThat(tenant.metering(new MeteredUsage.Period("2020-01-01T00:00:00Z", null, "hour")))
                .extracting(MeteredUsage::tenant)
                .containsOnly(tenant.name());
        assertThat(tenant.metering(new MeteredUsage.Period("2020-01", "2020-02-03", "day")))
                .isEmpty();
        assertThatThrownBy(() -> tenant.metering(new MeteredUsage.Period("2020-01-01T00:30:00Z", null, "hour")))
                .hasMessageContaining("whole hour");
    }

    @Test
    void atItsQuotaOfBytesATenantCanOnlyShrinkUntilItIsUnderIt() {
        UUID key = UUIDUtil.generateUuidV7();
        table.appendFile(Clicks.parquet(1, 2, 3), key);
        awaitInvoice(line -> line.storedBytes() > 100);
        limit("stored-bytes", 100);

        assertThat(table.appendFile(Clicks.parquet(1, 2, 3), key).snapshotId()).isEqualTo(1);
        for (ThrowingCallable growth : List.<ThrowingCallable>of(
                () -> table.append(Clicks.rows(4)),
                () -> Clicks.uploadAndCommit(table, Clicks.rows(4)),
                () -> table.events().post("{\"id\": 4}"),
                () -> sql.queries().run("INSERT INTO t VALUES (4, 'x')"),
                () -> sql.queries().run("CREATE TABLE u AS FROM t"))) {
            assertOverQuota("'stored-bytes' of 100", growth);
        }
        sql.queries().run("UPDATE t SET name = 'changed' WHERE id = 1");
        sql.queries().run("DELETE FROM t WHERE id = 2");
        assertThat(sql.rows("SELECT id FROM t ORDER BY id")).containsExactly("[1]", "[3]");

        sql.queries().run("DROP TABLE t");
        Table fresh = Clicks.create(tenant, "fresh");
        await().atMost(TestCluster.PATIENCE).ignoreExceptions().until(() -> fresh.append(Clicks.rows(1)) == 1);
    }

    @Test
    void pastItsQuotaOfCpuATenantsRunningQueryGoesOnAndSqlOnlyRemoves() {
        table.append(Clicks.rows(1, 2));
        // The quota starts again at midnight.
        await().atMost(Duration.ofMinutes(6))
                .until(() -> LocalTime.now(ZoneOffset.UTC).isBefore(LocalTime.of(23, 55)));
        Query running = sql.queries().submit(TenantSql.ENDLESS);
        awaitInvoice(line -> line.cpuSeconds().doubleValue() >= 1);
        limit("cpu-seconds-per-day", 1);

        assertOverQuota("'cpu-seconds-per-day' of 1", () -> sql.queries().run("FROM t"));
        assertOverQuota("'cpu-seconds-per-day' of 1", () -> sql.queries().read("SELECT 1", List.of()));
        assertThat(running.status().hasEnded()).isFalse();
        await().atMost(TestCluster.PATIENCE).until(() -> running.status().cpuSeconds() >= 1);
        running.cancel();
        sql.queries().run("select pg_catalog.version()");
        sql.queries().describe("FROM t").await();
        sql.queries().run("DELETE FROM t WHERE id = 1");
        assertThat(Clicks.readIds(table)).containsExactly(2L);
        table.append(Clicks.rows(3));

        CLUSTER.admin().changeLimits(tenant.name(), Map.of("cpu-seconds-per-day", 0L));
        await().atMost(TestCluster.PATIENCE)
                .ignoreExceptions()
                .until(() -> sql.rows("SELECT count(*) FROM t").equals(List.of("[2]")));
    }

    private void limit(String name, long value) {
        CLUSTER.admin().changeLimits(tenant.name(), Map.of(name, value));
    }

    private MeteredUsage awaitInvoice(Predicate<MeteredUsage> isComplete) {
        return await().atMost(TestCluster.PATIENCE)
                .until(() -> tenant.metering(ALWAYS).filter(isComplete).findAny(), Optional::isPresent)
                .orElseThrow();
    }

    private static void assertOverQuota(String limit, ThrowingCallable request) {
        assertThatThrownBy(request)
                .hasMessageContaining(limit)
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.failure()).isEqualTo(Failure.FORBIDDEN));
    }

    @Test
    void aStatementThatIsDescribedFirstIsBilledOnce() {
        table.append(Clicks.rows(1));
        sql.queries().describe("FROM t").await();
        sql.queries().run("FROM t");

        // The bytes are reported after the count.
        assertThat(awaitInvoice(line -> line.bytesRead() > 0).queries()).isEqualTo(1);
    }
}
