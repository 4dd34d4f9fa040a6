package io.tallyhouse.tests.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.client.Table;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.tests.harness.Events;
import io.tallyhouse.tests.harness.TestCluster;
import java.io.IOException;
import java.util.Map;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A {@code REPLACE TABLE} with no query, which sends no snapshot, and which a commit of rows overtakes. */
class EmptyReplacementIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(1);

    private final TenantCredentials credentials = CLUSTER.newTenant();
    private final Table table = Events.create(CLUSTER.client().tenant(credentials), "events");
    private final RESTCatalog catalog =
            StockClient.connect(CLUSTER.nodes().getFirst().url(), credentials, Map.of());

    @AfterEach
    void close() throws IOException {
        catalog.close();
    }

    @Test
    void isRefusedIfTheTableWasEmpty() {
        Transaction overtaken = replacement();
        table.append(Events.rows(1));

        assertThatThrownBy(overtaken::commitTransaction)
                .isInstanceOf(CommitFailedException.class)
                .hasMessageContaining("rows were committed");
        assertThat(Events.readIds(table)).containsExactly(1L);
        replacement().commitTransaction();
        assertThat(Events.readIds(table)).isEmpty();
    }

    @Test
    void isRefusedIfTheTableHadRows() {
        table.append(Events.rows(1));
        Transaction overtaken = replacement();
        table.append(Events.rows(2));

        assertThatThrownBy(overtaken::commitTransaction)
                .isInstanceOf(CommitFailedException.class)
                .hasMessageContaining("rows were committed");
        assertThat(Events.readIds(table)).containsExactlyInAnyOrder(1L, 2L);
        replacement().commitTransaction();
        assertThat(Events.readIds(table)).isEmpty();
    }

    @Test
    void isRefusedThoughItsClientHasLoadedTheNewRowsSince() {
        table.append(Events.rows(1));
        Transaction overtaken = replacement();
        table.append(Events.rows(2));
        catalog.loadTable(table.name());

        assertThatThrownBy(overtaken::commitTransaction).isInstanceOf(CommitFailedException.class);
        assertThat(Events.readIds(table)).containsExactlyInAnyOrder(1L, 2L);
    }

    /** A client's second replacement of the table overwrites the cookie of its first. */
    @Test
    void isRefusedThoughItsCookieIsLost() {
        table.append(Events.rows(1));
        Transaction overtaken = replacement();
        table.append(Events.rows(2));
        replacement();

        KnownBug.stillFails(
                "to raise a throwable",
                () -> assertThatThrownBy(overtaken::commitTransaction).isInstanceOf(CommitFailedException.class));
    }

    @Test
    void landsOverRowsThatCameBeforeItBegan() {
        table.append(Events.rows(1));
        replacement().commitTransaction();
        catalog.loadTable(table.name());
        table.append(Events.rows(2));

        replacement().commitTransaction();
        assertThat(Events.readIds(table)).isEmpty();
    }

    private Transaction replacement() {
        return catalog.buildTable(table.name(), Events.SCHEMA).replaceTransaction();
    }
}
