package io.tallyhouse.gateway.routes;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.Pin;
import io.tallyhouse.model.catalog.Pins;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.WriterPause;
import java.time.Duration;

/** Takes the pause that comes with a pin in short leases, so that it ends soon after this node does. */
public final class PinPauses {
    /** Each writes to a shard's log for as long as it lasts. Further ones are taken whole. */
    private static final int RENEWED_PER_TENANT = 32;

    private final Multiset<Integer> renewed = ConcurrentHashMultiset.create();

    Pin reserve(Pins pins, Commits commits, TableRef table, Duration lease, Duration pause) {
        int tenant = table.id().tenant();
        if (WriterPause.lease(pause).equals(pause)) {
            return pins.reserve(table, lease, pause);
        }
        boolean isRenewing = false;
        try {
            if (renewed.add(tenant, 1) >= RENEWED_PER_TENANT) {
                return pins.reserve(table, lease, pause);
            }
            Pin pin = pins.reserve(table, lease, WriterPause.lease(pause));
            var _ = WriterPause.renew(
                    next -> commits.pauseWriters(table.id(), next), pause, () -> renewed.remove(tenant));
            isRenewing = true;
            return pin;
        } finally {
            if (!isRenewing) {
                renewed.remove(tenant);
            }
        }
    }
}
