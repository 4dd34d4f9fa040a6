package io.tallyhouse.client.http;

import com.google.common.net.PercentEscaper;

/** A path and query in which users' names stay names. */
public record Route(String path, String query) {
    public static final Route ROOT = new Route("", "");

    private static final PercentEscaper ESCAPER = new PercentEscaper("-._~", false);

    public Route to(String... segments) {
        StringBuilder longer = new StringBuilder(path);
        for (String segment : segments) {
            longer.append('/').append(ESCAPER.escape(segment));
        }
        return new Route(longer.toString(), query);
    }

    public Route with(String name, Object value) {
        return new Route(path, query + (query.isEmpty() ? '?' : '&') + name + '=' + ESCAPER.escape(value.toString()));
    }

    @Override
    public String toString() {
        return path + query;
    }
}
