package io.tallyhouse.catalog.home;

import static io.tallyhouse.catalog.home.MemoryHome.NO_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.catalog.client.HomeBackups;
import io.tallyhouse.catalog.client.tenants.TenantChores;
import io.tallyhouse.catalog.client.tenants.Tenants;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.model.Failure;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rebuild may lose the end of somebody's access, which a tenant's home alone records. */
final class DoubtedAccessTest {
    private final MemoryHome cluster = new MemoryHome(2);
    private final Tenants tenants = cluster.home.tenants();

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void onlyTheTenantsOfTheRebuiltHomeAreSuspendedUntilTheyAreResumed(int shard) {
        List<Client> all = tenantsOfBothHomes();
        Runnable rebuild = saveForRebuild(shard);
        rebuild.run();
        all.forEach(client -> assertSuspended(client, client.tenant().homeShard() == shard));

        review();
        for (Client client : all) {
            boolean doubted = client.tenant().homeShard() == shard;
            assertSuspended(client, doubted);
            assertThat(tenants.status(client.tenant().name()).state()).isEqualTo(doubted ? "suspended" : "active");
            tenants.setSuspended(client.tenant().name(), false, NO_KEY);
            assertSuspended(client, false);
        }
    }

    @Test
    void theReviewKeepsAResumptionThatCameBeforeIt() {
        List<Client> all = tenantsOfBothHomes();
        saveForRebuild(2).run();
        all.forEach(client -> tenants.setSuspended(client.tenant().name(), false, NO_KEY));
        review();
        all.forEach(client -> assertSuspended(client, false));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anEarlierResumptionLiftsNothingThoughTheHomesClockIsSlow(boolean reviewed) {
        Client client = tenantOfShard2();
        String name = client.tenant().name();
        Runnable slow = cluster.groups.saveForRebuild(2, () -> Duration.ofMinutes(-10));
        saveForRebuild(2).run();
        tenants.setSuspended(name, false, NO_KEY);
        slow.run();
        cluster.groups.suspendAccess(2);
        tenants.registrations("", 100, registration -> registration)
                .items()
                .forEach(
                        new TenantChores(cluster.home.review().names().shards(), cluster.tables.lifecycle())
                                ::spreadSuspension);
        if (reviewed) {
            review();
            assertThat(tenants.status(name).state()).isEqualTo("suspended");
        }
        assertSuspended(client, true);

        tenants.setSuspended(name, false, NO_KEY);
        review();
        assertSuspended(client, false);
    }

    @Test
    void aDeletedTenantComesBackSuspended() {
        Client deleted = tenantOfShard2();
        Runnable rebuild = saveForRebuild(2);
        tenants.delete(deleted.tenant().name(), NO_KEY);
        rebuild.run();
        assertSuspended(deleted, true);
        review();
        assertSuspended(deleted, true);
    }

    /** The registry never hears that a first secret was revoked. */
    @Test
    void soDoesOneThatOnlyTheRegistryRemembers() {
        Runnable rebuild = saveForRebuild(2);
        Client lost = tenantOfShard2();
        rebuild.run();
        review();
        assertSuspended(lost, true);
        assertThat(tenants.status(lost.tenant().name()).state()).isEqualTo("suspended");
    }

    private void assertSuspended(Client client, boolean suspended) {
        if (suspended) {
            MemoryHome.assertFails(Failure.FORBIDDEN, () -> tenants.authenticate(client.id(), "secret"));
        } else {
            assertThat(tenants.authenticate(client.id(), "secret")).isPresent();
        }
    }

    private Client tenantOfShard2() {
        return tenantsOfBothHomes().stream()
                .filter(client -> client.tenant().homeShard() == 2)
                .findFirst()
                .orElseThrow();
    }

    private List<Client> tenantsOfBothHomes() {
        List<Client> all = IntStream.range(0, 30)
                .mapToObj(each -> tenants.create("t" + each, "secret"))
                .toList();
        assertThat(all).extracting(client -> client.tenant().homeShard()).contains(1, 2);
        return all;
    }

    private Runnable saveForRebuild(int shard) {
        Runnable rebuild = cluster.groups.saveForRebuild(shard);
        return () -> {
            rebuild.run();
            cluster.groups.suspendAccess(shard);
        };
    }

    private void review() {
        new HomeBackups(cluster.groups).askForReview();
        cluster.home.review().runIfWanted();
    }
}
