package io.tallyhouse.admission;

/** The last two tenants to send a request: enough to tell any tenant whether it has the cluster to itself. */
final class ActiveTenants {
    private static final long RECENT_NANOS = 5_000_000_000L;

    /** Writing no more often keeps the fields in every core's cache. */
    private static final long REFRESH_NANOS = 100_000_000;

    private record Sighting(int tenant, long atNanos) {
        boolean showsAnother(int asking, long nowNanos) {
            return tenant != asking && nowNanos - atNanos < RECENT_NANOS;
        }
    }

    private volatile Sighting latest;
    private volatile Sighting other;

    ActiveTenants(long nowNanos) {
        latest = new Sighting(0, nowNanos - RECENT_NANOS);
        other = latest;
    }

    /** A sighting that is lost to a race is made again by the next request. */
    void saw(int tenant, long nowNanos) {
        Sighting last = latest;
        if (nowNanos - (last.tenant() == tenant ? last : other).atNanos() > REFRESH_NANOS) {
            if (last.tenant() != tenant) {
                other = last;
            }
            latest = new Sighting(tenant, nowNanos);
        }
    }

    boolean areSeveral(long nowNanos) {
        return anyBut(latest.tenant(), nowNanos);
    }

    boolean anyBut(int tenant, long nowNanos) {
        return latest.showsAnother(tenant, nowNanos) || other.showsAnother(tenant, nowNanos);
    }
}
