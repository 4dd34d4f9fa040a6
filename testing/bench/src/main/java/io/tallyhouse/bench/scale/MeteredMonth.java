package io.tallyhouse.bench.scale;

import io.tallyhouse.bench.load.Parallel;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.catalog.client.metering.SqlMeter;
import io.tallyhouse.catalog.protocol.Metered;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.metering.Amounts;
import io.tallyhouse.client.MeteredUsage;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** Past days of usage, which reach the home shards as a worker's reports do. A tenant's amounts follow from its id. */
public record MeteredMonth(LocalDate start, int days) {
    private static final long GROWTH_BYTES = 1_000_003;

    public void seed(Target target, int tenantCount) {
        try (CatalogPeer peer = CatalogPeer.joinOwn(target)) {
            peer.followNewestLevel();
            List<TenantAccount> tenants = Parallel.map(
                    "Creating tenants",
                    tenantCount,
                    Parallel.callers(),
                    target.progress(),
                    number -> peer.home()
                            .tenants()
                            .create("billed-" + number, UUID.randomUUID().toString())
                            .tenant());
            charge(peer, tenants, target.progress());
        } catch (IOException failed) {
            throw new UncheckedIOException(failed);
        }
    }

    /** For a tenant that is there already. */
    public void seed(CatalogPeer peer, String tenant) {
        peer.followNewestLevel();
        charge(peer, List.of(peer.home().tenants().named(tenant)), new PrintWriter(Writer.nullWriter()));
    }

    private void charge(CatalogPeer peer, List<TenantAccount> tenants, PrintWriter progress) {
        AtomicLong second = new AtomicLong(start.atStartOfDay(ZoneOffset.UTC).toEpochSecond());
        SqlMeter meter = peer.home().metering().newSqlMeter(() -> Instant.ofEpochSecond(second.get()));
        Parallel.forEach("Seeding days", days, 1, progress, _ -> {
            for (int hour = 0; hour < Metered.HOURS_PER_DAY; hour++) {
                tenants.forEach(tenant -> meter.charge(tenant, hourOf(tenant.id())));
                second.addAndGet(Duration.ofHours(1).toSeconds());
            }
            meter.report();
        });
        meter.report();
    }

    public boolean isRight(MeteredUsage line) {
        long hours = (long) days * Metered.HOURS_PER_DAY;
        Amounts each = hourOf(line.tenantId());
        return line.events() == hours * each.getEvents()
                && line.commits() == hours * each.getCommits()
                && line.cpuSeconds().compareTo(BigDecimal.valueOf(hours * each.getCpuMs(), 3)) == 0
                && line.storedBytes() == hours * GROWTH_BYTES
                && line.storedByteHours().equals(BigInteger.valueOf(GROWTH_BYTES * hours * (hours + 1) / 2));
    }

    private static Amounts hourOf(int tenant) {
        return Amounts.newBuilder()
                .setCommits(9000)
                .setEvents(1_000_000L + tenant)
                .setIngestedBytes(45_000_000)
                .setGrowthBytes(GROWTH_BYTES)
                .setQueries(900)
                .setCpuMs(30_000L + tenant)
                .setBytesRead(5_000_000_000L)
                .build();
    }
}
