package io.tallyhouse.query.flight;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.BaseEncoding;
import io.tallyhouse.query.engine.syntax.TimeZones;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.arrow.flight.CallHeaders;
import org.apache.arrow.flight.CallStatus;
import org.apache.arrow.flight.FlightServerMiddleware;

/** What SET has changed on a Flight connection. The client keeps it, so it outlasts a node and a reconnection. */
record SessionCookie(Optional<String> namespace, String timeZone) {
    /** Every caller without a cookie is given this one, so a SET can tell whether its sender keeps cookies. */
    static final SessionCookie UNCHANGED = new SessionCookie(Optional.empty(), TimeZones.UTC);

    private static final String NAME = "tallyhouse-session";
    private static final Pattern FORM =
            Pattern.compile("(?:^|; *)" + NAME + "=\"?((?:[0-9A-F]{2})++)(?:\\.((?:[0-9A-F]{2})*+))?");

    /** Sends the cookie that a call has chosen. */
    static final class Reply implements FlightServerMiddleware {
        static final Key<Reply> KEY = Key.of(NAME);

        private volatile Optional<SessionCookie> next;

        Reply(CallHeaders incoming) {
            next = in(incoming).isPresent() ? Optional.empty() : Optional.of(UNCHANGED);
        }

        void set(SessionCookie cookie) {
            next = Optional.of(cookie);
        }

        @Override
        public void onBeforeSendingHeaders(CallHeaders outgoing) {
            next.ifPresent(cookie -> outgoing.insert(
                    "set-cookie",
                    NAME + "=" + hex(cookie.timeZone())
                            + cookie.namespace().map(name -> "." + hex(name)).orElse("")));
        }

        @Override
        public void onCallCompleted(CallStatus status) {}

        @Override
        public void onCallErrored(Throwable problem) {}
    }

    static Optional<SessionCookie> in(CallHeaders headers) {
        return Optional.ofNullable(headers.get("cookie"))
                .map(FORM::matcher)
                .filter(Matcher::find)
                .map(found -> new SessionCookie(
                        Optional.ofNullable(found.group(2)).map(SessionCookie::text), text(found.group(1))));
    }

    private static String hex(String text) {
        return BaseEncoding.base16().encode(text.getBytes(UTF_8));
    }

    private static String text(String hex) {
        return new String(BaseEncoding.base16().decode(hex), UTF_8);
    }
}
