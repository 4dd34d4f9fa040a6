package io.tallyhouse.bench.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/** What came of one request. The two statuses below 100 are ours. */
@SuppressWarnings("ArrayRecordComponent")
public record Reply(
        int status,
        @Nullable String leader,
        @Nullable String receipt,
        @Nullable String homeGroups,
        byte[] body) {
    /** It certainly did not reach the server. */
    public static final Reply NOT_SENT = new Reply(1, null, null, null, new byte[0]);
    /** It was sent, and the connection broke or stayed silent. */
    public static final Reply LOST = new Reply(2, null, null, null, new byte[0]);

    public boolean isSuccess() {
        return status == 200;
    }

    public boolean isUnknown() {
        return status == LOST.status || status >= 500;
    }

    public boolean isFromServer() {
        return status >= 100;
    }

    public String text() {
        return new String(body, UTF_8);
    }

    public String kind() {
        if (isFromServer()) {
            return "HTTP " + status;
        }
        return isUnknown() ? "no reply" : "not sent";
    }
}
