package io.tallyhouse.gateway.auth;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import io.netty.handler.codec.http.HttpMethod;
import io.tallyhouse.catalog.client.tenants.AuditLog;
import io.tallyhouse.catalog.protocol.Actor;
import io.tallyhouse.gateway.http.Handler;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.Route;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Wraps each route's handler so that the audit log names its caller, and gets every change that an operator asks for. */
public record Attribution(Guard guard, AuditLog log) {
    private static final Pattern SENSITIVE = Pattern.compile("(?i)secret|token|password|credential|key");

    public Handler wrap(Route route) {
        Handler handler = route.handler();
        return switch (route.audience()) {
            case ANYONE -> handler;
            case OPERATOR -> request -> Actor.OPERATOR.doing(() -> asOperator(route, request));
            // A write of rows is not audited, and should not pay for the binding.
            case TENANT ->
                handler instanceof Handler.NonBlocking
                        ? handler
                        : request -> Actor.of(request.client()).doing(() -> handler.handle(request));
        };
    }

    private Response asOperator(Route route, Request request) {
        // The token may have been replaced while the body trickled in.
        guard.requireOperator(request.header("Authorization").orElse(null));
        if (route.method().equals(HttpMethod.GET) || route.handler() instanceof Handler.SelfAuditing) {
            return route.handler().handle(request);
        }
        AuditLog.Act act = new AuditLog.Act(route.toString(), subject(route, request), detail(request));
        return log.aroundOperator(act, () -> route.handler().handle(request));
    }

    private static String subject(Route route, Request request) {
        return Splitter.on('/')
                .splitToStream(route.template())
                .filter(segment -> segment.startsWith("{"))
                .map(segment -> request.path(segment.substring(1, segment.length() - 1)))
                .collect(Collectors.joining("/"));
    }

    /** The body's plain fields, without any that might be a secret. */
    private static String detail(Request request) {
        ObjectNode body = request.json();
        body.properties()
                .removeIf(field -> field.getValue().isContainerNode()
                        || SENSITIVE.matcher(field.getKey()).find());
        return body.isEmpty() ? "" : body.toString();
    }
}
