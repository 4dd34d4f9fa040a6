package io.tallyhouse.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tallyhouse.client.http.Rest;
import io.tallyhouse.model.Failure;
import java.net.HttpURLConnection;
import org.jspecify.annotations.Nullable;

/**
 * A query at one moment.
 *
 * @param state {@code queued}, {@code running}, {@code finished}, {@code failed} or {@code cancelled}
 * @param progress from 0 to 1; a rerun starts again from 0
 * @param sql null once the result has expired
 * @param attempts how many times a worker has taken it
 * @param cpuSeconds of all those attempts so far
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record QueryStatus(
        String queryId,
        String tenant,
        @Nullable String actor,
        String state,
        double progress,
        @Nullable String sql,
        int attempts,
        double cpuSeconds,
        @Nullable String worker,
        long submittedAtMs,
        @Nullable Long endedAtMs,
        @Nullable Stream stream,
        @Nullable Result result,
        @Nullable Problem error) {
    /**
     * @param rowsChanged null if the statement only reads
     * @param transaction see {@link Queries#inTransaction}
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Result(
            long rows,
            int pages,
            long bytes,
            @Nullable Long rowsChanged,
            long filesRead,
            long bytesRead,
            @Nullable String transaction) {}

    /** The pages that can be read before the query has ended. */
    public record Stream(String id, int pages) {}

    /** @param transaction if not null, the token to go on with, which records what the statement read */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Problem(
            String message, String type, int code, @Nullable String transaction) {}

    int earlyPages() {
        return stream == null ? 0 : stream.pages();
    }

    public boolean hasEnded() {
        return endedAtMs != null;
    }

    /** Throws the query's own failure, or a {@code CONFLICT} if it was cancelled or is still open. */
    public Result requireResult() {
        if (error != null) {
            Failure failure = error.code() == HttpURLConnection.HTTP_UNAVAILABLE
                    ? Failure.UNAVAILABLE
                    : Rest.failure(error.code(), error.type());
            throw failure.because(error.message());
        }
        if (result == null) {
            throw Failure.CONFLICT.because("the query is " + state);
        }
        return result;
    }
}
