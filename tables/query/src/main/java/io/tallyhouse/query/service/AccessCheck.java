package io.tallyhouse.query.service;

import com.google.common.base.Stopwatch;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.RoutePath;
import java.util.concurrent.TimeUnit;

/** Rows that a port holds meet no route, so this asks one whether their reader's credential still works. */
public final class AccessCheck {
    private final Tenant tenant;
    private final Stopwatch sinceAsked = Stopwatch.createStarted();

    public AccessCheck(Tenant tenant) {
        this.tenant = tenant;
    }

    /** Throws the route's refusal. It asks at most once a second. */
    public void require() {
        if (sinceAsked.elapsed(TimeUnit.SECONDS) > 0) {
            var _ = tenant.rest().get(RoutePath.ROOT.to("v1", "config"));
            sinceAsked.reset().start();
        }
    }
}
