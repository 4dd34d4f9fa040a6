package io.tallyhouse.s3.http;

import com.google.common.base.Splitter;
import io.tallyhouse.s3.S3Error;
import io.tallyhouse.s3.auth.PercentCoding;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;

/**
 * A request's URI, decoded: {@code /bucket/key?query}.
 *
 * @param key empty in a call on the bucket
 */
public record RequestTarget(String path, String key, Map<String, String> query) {
    public static RequestTarget parse(String uri) {
        if (!uri.startsWith("/")) {
            throw S3Error.INVALID_ARGUMENT.because("the URI must be a path");
        }
        int mark = uri.indexOf('?');
        if (mark < 0) {
            return of(PercentCoding.decode(uri), Map.of());
        }
        Map<String, String> query = new HashMap<>();
        for (String pair : Splitter.on('&')
                .omitEmptyStrings()
                .split(uri.substring(mark + 1).replace('+', ' '))) {
            int equals = pair.indexOf('=');
            String name = PercentCoding.decode(equals < 0 ? pair : pair.substring(0, equals));
            if (query.put(name, equals < 0 ? "" : PercentCoding.decode(pair.substring(equals + 1))) != null) {
                throw S3Error.INVALID_ARGUMENT.because("a query parameter is repeated");
            }
        }
        return of(PercentCoding.decode(uri.substring(0, mark)), query);
    }

    public String bucket() {
        int slash = path.indexOf('/', 1);
        return path.substring(1, slash < 0 ? path.length() : slash);
    }

    private static RequestTarget of(String path, Map<String, String> query) {
        int slash = path.indexOf('/', 1);
        return new RequestTarget(path, slash < 0 ? "" : path.substring(slash + 1), query);
    }

    /** The two lines that are signed. Clients escape differently on the wire, but all sign this form. */
    public void appendCanonical(StringBuilder text) {
        text.append(PercentCoding.encodePath(path)).append('\n');
        if (query.isEmpty()) {
            return;
        }
        SortedMap<String, String> sorted = new TreeMap<>();
        query.forEach(
                (name, value) -> sorted.put(PercentCoding.encodeComponent(name), PercentCoding.encodeComponent(value)));
        StringJoiner pairs = new StringJoiner("&");
        sorted.forEach((name, value) -> pairs.add(name + "=" + value));
        text.append(pairs);
    }
}
