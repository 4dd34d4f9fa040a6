package io.tallyhouse.torture.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.torture.history.HistoryEvent;
import io.tallyhouse.torture.history.Span;

/** The answer to one attempt, or its lack. */
record AttemptReply(Span span, String node, int status, ByteString body) {
    /** Whether another attempt might be answered otherwise. */
    boolean isOpen() {
        return status == HistoryEvent.SILENCE || status == 429 || status >= 500;
    }

    boolean isSuccess() {
        return status / 100 == 2;
    }

    AttemptReply orThrow(String request) {
        if (!isSuccess()) {
            throw new IllegalStateException(request + " got " + this);
        }
        return this;
    }

    JsonNode json() {
        return RestJson.read(body.toByteArray());
    }

    long snapshotId() {
        return isSuccess() ? json().required("snapshot-id").asLong() : 0;
    }

    String complaint() {
        return isSuccess() ? "" : body.toStringUtf8();
    }

    @Override
    public String toString() {
        return "%d from %s at %s %s".formatted(status, node, span, complaint());
    }
}
