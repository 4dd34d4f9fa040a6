package io.tallyhouse.postgres.session;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.client.Queries;
import io.tallyhouse.client.Query;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.QueryIds;
import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.util.UUIDUtil;

/** Submits a statement so that it can be named and stopped even if the submission gets no answer. */
final class NamedSubmissions {
    private static final Duration LONGEST_OUTAGE = Duration.ofMinutes(5);
    private static final Duration PAUSE = Duration.ofMillis(50);

    private NamedSubmissions() {}

    static Query submit(Queries queries, String token, String sql, List<?> parameters) {
        UUID key = UUIDUtil.generateUuidV7();
        try {
            return queries.inTransaction(token).submit(sql, parameters, key);
        } catch (RequestException failed) {
            if (failed.failure() != Failure.UNKNOWN) {
                throw failed;
            }
            String id = QueryIds.of(key, token, sql.equals("COMMIT") ? sql : "").toString();
            Thread.startVirtualThread(() -> cancelOnceAnswered(queries, id));
            throw Failure.UNKNOWN.because(
                    "query %s may have been queued, and may land before it can be cancelled: %s"
                            .formatted(id, failed.getMessage()),
                    failed);
        }
    }

    /** Its client has been told of an error, and may be about to send the write again. */
    private static void cancelOnceAnswered(Queries queries, String id) {
        for (Stopwatch trying = Stopwatch.createStarted(); trying.elapsed().compareTo(LONGEST_OUTAGE) < 0; ) {
            try {
                queries.cancel(id);
                return;
            } catch (RequestException failed) {
                if (failed.failure() != Failure.UNAVAILABLE && failed.failure() != Failure.UNKNOWN) {
                    return;
                }
                Uninterruptibles.sleepUninterruptibly(PAUSE);
            }
        }
    }
}
