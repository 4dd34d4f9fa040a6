package io.tallyhouse.catalog.client.metering;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.tallyhouse.catalog.protocol.Metered;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.metering.Amounts;
import io.tallyhouse.catalog.protocol.metering.WorkerReport;
import io.tallyhouse.model.upgrade.Change;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Gathers what one worker spends on SQL. A report is resent under its number until the home has it. */
public final class SqlMeter {
    private record Key(int tenant, int hour) {}

    private static final class Outbox {
        final Map<Key, Amounts> gathered = new ConcurrentHashMap<>();
        WorkerReport last = WorkerReport.getDefaultInstance();
        boolean isLastTaken = true;
    }

    private final Metering metering;
    private final InstantSource clock;
    private final long run = new SecureRandom().nextLong();
    private final Map<Integer, Outbox> byHome = new ConcurrentHashMap<>();

    SqlMeter(Metering metering, InstantSource clock) {
        this.metering = metering;
        this.clock = clock;
    }

    /** It does not block. */
    public void charge(TenantAccount tenant, Amounts spent) {
        if (metering.shards().groups().has(Change.METERING)) {
            byHome.computeIfAbsent(tenant.homeShard(), _ -> new Outbox())
                    .gathered
                    .merge(new Key(tenant.id(), Metered.hour(clock.millis())), spent, Metered::plus);
        }
    }

    public void report() {
        var _ = EachShard.attempt(List.copyOf(byHome.keySet()), home -> report(home, requireNonNull(byHome.get(home))));
    }

    private void report(int home, Outbox outbox) {
        synchronized (outbox) {
            send(home, outbox);
            for (List<Key> some :
                    Lists.partition(List.copyOf(outbox.gathered.keySet()), EachShard.TENANTS_PER_COMMAND)) {
                WorkerReport.Builder next =
                        WorkerReport.newBuilder().setRun(run).setSequence(outbox.last.getSequence() + 1);
                some.forEach(key -> next.addEntriesBuilder()
                        .setTenant(key.tenant())
                        .getSpentBuilder()
                        .setHour(key.hour())
                        .setAmounts(requireNonNull(outbox.gathered.remove(key))));
                outbox.last = next.build();
                outbox.isLastTaken = false;
                send(home, outbox);
            }
        }
    }

    private void send(int home, Outbox outbox) {
        if (!outbox.isLastTaken) {
            var _ = metering.report(home, HomeCommand.newBuilder().setMeterSql(outbox.last));
            outbox.isLastTaken = true;
        }
    }
}
