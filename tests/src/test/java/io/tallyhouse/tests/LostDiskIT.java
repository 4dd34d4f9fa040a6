package io.tallyhouse.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.http.Timeouts;
import io.tallyhouse.model.Failure;
import io.tallyhouse.tests.harness.Events;
import io.tallyhouse.tests.harness.Load;
import io.tallyhouse.tests.harness.RawHttp;
import io.tallyhouse.tests.harness.TestCluster;
import io.tallyhouse.tests.harness.TestNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A node that comes back with less than it had acknowledged. */
class LostDiskIT {
    enum Disk {
        EMPTY,
        OLD;

        void strike(TestNode node) throws IOException {
            if (this == EMPTY) {
                node.wipeDisk();
            } else {
                node.rollBackDisk();
            }
        }
    }

    @RegisterExtension
    final TestCluster cluster = new TestCluster(3);

    @ParameterizedTest
    @EnumSource
    void itNeverFormsAMajorityWithANodeThatMissedCommits(Disk disk) throws Exception {
        TestNode witness = cluster.node("node1");
        TestNode forgetful = cluster.node("node2");
        TestNode absent = cluster.node("node3");
        TenantCredentials tenant = cluster.newTenant();
        Table early = Events.create(cluster.client().tenant(tenant), "events");
        early.append(Events.rows(1));
        try (Load load = new Load(cluster)) {
            forgetful.kill();
            forgetful.saveDisk();
            cluster.restartAndSettle();

            absent.kill();
            load.awaitCommits(10);
            early.append(Events.rows(2));
            witness.kill();
            forgetful.kill();
            disk.strike(forgetful);
            forgetful.start();
            absent.start();

            await().atMost(TestCluster.PATIENCE)
                    .ignoreExceptions()
                    .until(() -> RawHttp.send("GET", absent.url().resolve("/health"), "", "") != null);
            Timeouts brief = new Timeouts(Duration.ofSeconds(1), Duration.ofSeconds(8));
            try (Tallyhouse survivors = Tallyhouse.connect(List.of(forgetful.url(), absent.url()), brief)) {
                assertThatThrownBy(() -> survivors.tenant(tenant).table(early.name()))
                        .hasFieldOrPropertyWithValue("failure", Failure.UNAVAILABLE);
            }

            cluster.restartAndSettle();
            load.awaitCommits(10);
            load.stopAndVerify();
        }
        assertThat(Events.readIds(early)).containsExactlyInAnyOrder(1L, 2L);
    }

    @ParameterizedTest
    @EnumSource
    void itCatchesUpUnderLoadAndCanThenStandInForAnother(Disk disk) throws Exception {
        TestNode forgetful = cluster.node("node1");
        try (Load load = new Load(cluster)) {
            forgetful.kill();
            forgetful.saveDisk();
            cluster.restartAndSettle();
            load.awaitCommits(10);

            forgetful.kill();
            disk.strike(forgetful);
            cluster.restartAndSettle();
            cluster.node("node2").kill();
            load.awaitCommits(10);
            load.stopAndVerify();
        }
    }
}
