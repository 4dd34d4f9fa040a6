package io.tallyhouse.gateway.http;

import io.netty.handler.codec.http.HttpMethod;
import io.tallyhouse.admission.Work;

/**
 * One method on one path.
 *
 * @param template a path whose segments may be {@code {parameters}}
 * @param standard part of Iceberg's REST protocol, and so listed in the config's {@code endpoints}
 */
public record Route(
        HttpMethod method, String template, Audience audience, boolean standard, Handler handler, Work work) {
    Route(HttpMethod method, String template, Audience audience, boolean standard, Handler handler) {
        this(method, template, audience, standard, handler, RouteWork.of(method, template));
    }

    /** Whose token a route needs. */
    public enum Audience {
        ANYONE,
        TENANT,
        OPERATOR
    }

    @Override
    public String toString() {
        return method + " " + template;
    }
}
