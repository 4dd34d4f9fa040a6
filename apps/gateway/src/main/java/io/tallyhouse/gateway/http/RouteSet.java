package io.tallyhouse.gateway.http;

/** The routes of one feature. */
public interface RouteSet {
    void addTo(Routes routes);
}
