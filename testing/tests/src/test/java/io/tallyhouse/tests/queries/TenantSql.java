package io.tallyhouse.tests.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.Queries;
import io.tallyhouse.client.Query;
import io.tallyhouse.client.QueryStatus;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.apache.iceberg.catalog.TableIdentifier;

/** A new tenant's SQL, in its namespace {@code app}. */
record TenantSql(TenantCredentials credentials, Tenant tenant) {
    /** It never ends within a test. */
    static final String ENDLESS = "SELECT max(hash(range)) FROM range(1000000000000000)";

    /** It gives the numbers from 0 at once, and then stalls for two minutes before its end. */
    static final String STALLING =
            "SELECT range AS n FROM range(3000000) WHERE range < 2999999 OR sleep_ms(range // 2999999 * 120000) IS NULL";

    /** A relation of one row, whose {@code n} is 1. */
    static String slow(int seconds) {
        return "(SELECT count(*) AS n FROM range(1) WHERE sleep_ms(%d) IS NULL)".formatted(1000 * seconds);
    }

    static TenantSql newTenant(TestCluster cluster) {
        TenantCredentials credentials = cluster.newTenant();
        return new TenantSql(credentials, cluster.client().tenant(credentials));
    }

    static QueryStatus awaitState(Query query, String state) {
        return await().atMost(TestCluster.PATIENCE)
                .pollInterval(Duration.ofMillis(20))
                .until(query::status, status -> status.state().equals(state));
    }

    /** Reads several pages of {@link #STALLING}. */
    static void assertCountsUp(ResultSet rows) throws SQLException {
        for (long expected = 0; expected < 200_000; expected++) {
            assertThat(rows.next()).isTrue();
            assertThat(rows.getLong(1)).isEqualTo(expected);
        }
    }

    TenantSql through(Tallyhouse client) {
        return new TenantSql(credentials, client.tenant(credentials));
    }

    Queries queries() {
        return tenant.queries().in(Clicks.NAMESPACE.toString());
    }

    /** Each row as JSON. */
    List<String> rows(String sql) {
        return rows(queries().submit(sql));
    }

    static List<String> rows(Query query) {
        return query.rows().rows().map(Object::toString).toList();
    }

    Table table(String name) {
        return tenant.table(TableIdentifier.of(Clicks.NAMESPACE, name));
    }
}
