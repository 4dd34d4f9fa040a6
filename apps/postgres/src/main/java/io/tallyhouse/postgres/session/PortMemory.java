package io.tallyhouse.postgres.session;

import io.tallyhouse.client.Tenant;
import io.tallyhouse.postgres.wire.SqlState;
import java.util.HashMap;
import java.util.Map;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;

/** Bounds the statements, messages and pages of results that the port's connections hold. A tenant can take half. */
public final class PortMemory {
    /** Bytes that count until it is closed. */
    final class Reservation implements AutoCloseable {
        private final String tenant;
        private long bytes;

        private Reservation(String tenant, long bytes) {
            add(tenant, bytes);
            this.tenant = tenant;
            this.bytes = bytes;
        }

        @Override
        public void close() {
            add(tenant, -bytes);
            bytes = 0;
        }
    }

    private final long limit;
    private final BufferAllocator arrow = new RootAllocator();
    private final Map<String, Long> byTenant = new HashMap<>();
    private long total;

    public PortMemory(long limit) {
        this.limit = limit;
    }

    BufferAllocator arrow() {
        return arrow;
    }

    Reservation reserve(Tenant tenant, long bytes) {
        return new Reservation(tenant.name(), bytes);
    }

    private synchronized void add(String tenant, long bytes) {
        long held = byTenant.getOrDefault(tenant, 0L) + bytes;
        if (held > limit / 2 || total + bytes > limit) {
            throw SqlState.OUT_OF_MEMORY.because(
                    "this node holds too many open results and prepared statements; close some");
        }
        total += bytes;
        byTenant.put(tenant, held);
        byTenant.remove(tenant, 0L);
    }
}
