package io.tallyhouse.query.engine.direct;

import com.google.protobuf.ByteString;
import java.time.Duration;

/** @param page the whole result, as an Arrow IPC stream */
public record DirectAnswer(ByteString page, long rows, long filesRead, long bytesRead, Duration cpu) {
    /** Given again from memory, it costs nothing. */
    DirectAnswer reused() {
        return new DirectAnswer(page, rows, filesRead, bytesRead, Duration.ZERO);
    }
}
