package io.tallyhouse.gateway;

import io.tallyhouse.admission.Accounts;
import io.tallyhouse.catalog.tenants.LimitRegistry;

/** Brings this node's accounts up to the limits in the registry. It reads one row unless they have changed. */
public record LimitFeed(LimitRegistry registry, Accounts accounts) implements Runnable {
    @Override
    public void run() {
        registry.newerThan(accounts.limitsVersion())
                .ifPresent(edition -> accounts.override(edition.version(), edition.byTenant()));
    }
}
