package io.tallyhouse.gateway.iceberg;

import io.tallyhouse.gateway.http.Request;
import java.util.stream.Stream;

/** Tells PyIceberg's requests from others, since some of its faults would lose rows. */
final class PyIceberg {
    private PyIceberg() {}

    /** Before 0.11, it names itself only as the user agent, which a proxy may replace. */
    static boolean sent(Request request) {
        return Stream.of("X-Client-Version", "User-Agent")
                .anyMatch(header -> request.header(header).orElse("").startsWith("PyIceberg"));
    }
}
