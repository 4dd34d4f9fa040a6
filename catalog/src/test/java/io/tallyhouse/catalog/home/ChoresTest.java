package io.tallyhouse.catalog.home;

import static io.tallyhouse.catalog.home.MemoryHome.NO_KEY;
import static io.tallyhouse.catalog.home.MemoryHome.assertFails;
import static io.tallyhouse.catalog.home.MemoryHome.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.client.names.Names.Kind;
import io.tallyhouse.catalog.client.tenants.Tenants;
import io.tallyhouse.catalog.machine.home.ChoreRows;
import io.tallyhouse.catalog.machine.home.ChoreWatch;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.home.Chore;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.MemoryRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

/** Commands that share a log entry each leave their own chore. */
final class ChoresTest {
    private final MemoryHome cluster = new MemoryHome(2);

    @Test
    void tenantsThatAreDeletedAtOnceAreAllRemoved() {
        Tenants tenants = cluster.home.tenants();
        List<String> doomed = List.of("one", "two", "three");
        doomed.forEach(name -> cluster.names.create(
                cluster.newTenant(name), Kind.TABLE, MemoryHome.name("t"), _ -> MemoryHome.definition(1), NO_KEY));

        cluster.groups.inOneEntry(HomeShards.REGISTRY, () -> doomed.forEach(name -> tenants.delete(name, NO_KEY)));
        for (int round = 0; round < 3; round++) {
            cluster.collect();
            cluster.sweepAfter(Duration.ofMinutes(1));
        }

        doomed.forEach(name -> assertFails(Failure.NOT_FOUND, () -> tenants.retention(name)));
    }

    @Test
    void aLookStartsNearTheLastEmptyOneYetMissesNoChoreForLong() {
        ChoreWatch watch = new ChoreWatch();
        MemoryRows rows = new MemoryRows();
        LongPredicate isDueAt = seconds ->
                watch.anyDue(new LogPosition(1, seconds * 1000, 0), rows).getMore();
        assertThat(isDueAt.test(100)).isFalse();

        ChoreRows.add(Chore.newBuilder().setAskForReview(true), 0, new LogPosition(1, 0, 0), rows);
        assertThat(isDueAt.test(101)).as("far behind the last look").isFalse();
        assertThat(isDueAt.test(301)).isTrue();
        assertThat(isDueAt.test(400)).as("until it is done").isTrue();
    }

    @Test
    void aBacklogIsClaimedFromWhereTheLastClaimEnded() {
        cluster.sweepAfter(Duration.ofDays(7));
        long rowsAtRest = cluster.homeRows();
        for (int number = 0; number < 300; number++) {
            Optional<RequestKey> key = key("k" + number);
            assertFails(
                    Failure.NO_SUCH_TABLE,
                    () -> cluster.names.drop(cluster.tenant, Kind.TABLE, MemoryHome.name("t"), key));
            cluster.groups.advance(Duration.ofSeconds(1));
        }
        List<Long> starts = new ArrayList<>();
        cluster.network.onCommand = command -> starts.add(
                StoredMessages.parse(HomeCommand.parser(), command.substring(1)).getChoresFromMs());

        cluster.sweepAfter(Duration.ofDays(7));

        assertThat(cluster.homeRows()).isEqualTo(rowsAtRest);
        long first = starts.getFirst();
        assertThat(first).isPositive();
        assertThat(starts).containsExactly(first, first + 127_000, first + 255_000);
    }

    @Test
    void keysThatAreKeptAtOnceAreAllForgotten() {
        cluster.sweepAfter(Duration.ofDays(7));
        long rowsAtRest = cluster.homeRows();

        cluster.groups.inOneEntry(cluster.tenant.homeShard(), () -> {
            for (String key : List.of("k1", "k2", "k3")) {
                assertFails(
                        Failure.NO_SUCH_TABLE,
                        () -> cluster.names.drop(cluster.tenant, Kind.TABLE, MemoryHome.name("t"), key(key)));
            }
        });
        cluster.sweepAfter(Duration.ofDays(7));

        assertThat(cluster.homeRows()).isEqualTo(rowsAtRest);
    }
}
