package io.tallyhouse.gateway.http;

import io.netty.handler.codec.http.HttpMethod;
import io.tallyhouse.admission.Work;
import io.tallyhouse.model.access.TenantRole;

/**
 * One method on one path.
 *
 * @param template a path whose segments may be {@code {parameters}}
 * @param role the least that a tenant's credential must have
 * @param standard part of Iceberg's REST protocol, and so listed in the config's {@code endpoints}
 */
public record Route(
        HttpMethod method,
        String template,
        Audience audience,
        TenantRole role,
        boolean standard,
        Handler handler,
        Work work,
        UrlOptions options) {
    Route(HttpMethod method, String template, Audience audience, TenantRole role, boolean standard, Handler handler) {
        // Browsers and load balancers add options of their own to what anyone may call.
        this(
                method,
                template,
                audience,
                role,
                standard,
                handler,
                RouteWork.of(method, template),
                new UrlOptions(!standard && audience != Audience.ANYONE));
    }

    /** Whose token a route needs. */
    public enum Audience {
        ANYONE,
        TENANT,
        OPERATOR
    }

    /** Whether it reads or keeps a pin that has been taken already. Ending one could harm another's query. */
    boolean isOfPin() {
        return template.startsWith(Routes.PREFIX + "/pins/") && !method.equals(HttpMethod.DELETE);
    }

    Route handledBy(Handler other) {
        return new Route(method, template, audience, role, standard, other, work, options);
    }

    @Override
    public String toString() {
        return method + " " + template;
    }
}
