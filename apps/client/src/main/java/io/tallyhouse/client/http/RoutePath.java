package io.tallyhouse.client.http;

import com.google.common.net.PercentEscaper;

/** A path and query in which users' names stay names. */
public record RoutePath(String path, String query) {
    public static final RoutePath ROOT = new RoutePath("", "");

    private static final PercentEscaper ESCAPER = new PercentEscaper("-._~", false);

    public RoutePath to(String... segments) {
        StringBuilder longer = new StringBuilder(path);
        for (String segment : segments) {
            longer.append('/').append(ESCAPER.escape(segment));
        }
        return new RoutePath(longer.toString(), query);
    }

    public RoutePath with(String name, Object value) {
        return new RoutePath(
                path, query + (query.isEmpty() ? '?' : '&') + name + '=' + ESCAPER.escape(value.toString()));
    }

    @Override
    public String toString() {
        return path + query;
    }
}
