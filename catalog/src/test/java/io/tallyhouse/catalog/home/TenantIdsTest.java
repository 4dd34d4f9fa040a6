package io.tallyhouse.catalog.home;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class TenantIdsTest {
    private final MemoryHome cluster = new MemoryHome(1);
    private final Doubts doubts = new Doubts(cluster.home.review().names().shards());

    /** A container that crashes again and again has a new {@code /dev/shm} each time. */
    @Test
    void rebootsDoNotUseThemUpAndEachStillSkipsSome() {
        reboot(25_000);
        int before = cluster.newTenant("before").id();

        reboot(1);

        assertThat(cluster.newTenant("after").id()).isGreaterThan(before + 1_000);
    }

    private void reboot(int times) {
        for (int count = 0; count < times; count++) {
            doubts.raise(false);
            doubts.skipTenantIdsOnce();
        }
    }
}
