package io.tallyhouse.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.http.Timeouts;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.Load;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.model.Failure;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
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
        Table early = Clicks.create(cluster.client().tenant(tenant), "events");
        Clicks.uploadAndCommit(early, Clicks.rows(1));
        try (Load load = new Load(cluster)) {
            forgetful.kill();
            forgetful.saveDisk();
            cluster.restartAndSettle();

            absent.kill();
            load.awaitCommits(10);
            Clicks.uploadAndCommit(early, Clicks.rows(2));
            witness.kill();
            forgetful.kill();
            disk.strike(forgetful);
            forgetful.start();
            absent.start();

            absent.awaitListening();
            if (disk == Disk.OLD) {
                // With an empty one, it cannot even learn the cluster map.
                forgetful.awaitListening();
            }
            assertUnavailable(tenant, early);

            cluster.restartAndSettle();
            load.awaitCommits(10);
            load.stopAndVerify();
        }
        assertThat(Clicks.readIds(early)).containsExactlyInAnyOrder(1L, 2L);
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

    @Test
    void afterARebootJustAsAPeerDiesForGoodItServesOnlyOnAnOperatorsWord() throws Exception {
        TestNode rebooted = cluster.node("node2");
        TenantCredentials tenant = cluster.newTenant();
        Table early = Clicks.create(cluster.client().tenant(tenant), "events");
        try (Load load = new Load(cluster)) {
            // Paused first, so that it cannot record that the dead one is out.
            rebooted.pause();
            cluster.node("node1").kill();
            rebooted.powerOff();
            rebooted.start();
            rebooted.awaitListening();
            assertUnavailable(tenant, early);

            rebooted.stop();
            rebooted.start("--vouch");
            load.awaitCommits(10);
            load.stopAndVerify();
        }
    }

    /** Long enough for many elections, had the nodes that are up been willing to hold one. */
    private void assertUnavailable(TenantCredentials tenant, Table table) {
        Timeouts brief = new Timeouts(Duration.ofSeconds(1), Duration.ofSeconds(8));
        try (Tallyhouse client =
                Tallyhouse.connect(cluster.nodes().stream().map(TestNode::url).toList(), brief)) {
            assertThatThrownBy(() -> client.tenant(tenant).table(table.name()))
                    .hasFieldOrPropertyWithValue("failure", Failure.UNAVAILABLE);
        }
    }
}
