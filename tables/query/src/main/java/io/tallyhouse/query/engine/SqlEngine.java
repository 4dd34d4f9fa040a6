package io.tallyhouse.query.engine;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.protocol.queries.Job;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.query.engine.direct.DirectAnswer;
import io.tallyhouse.query.engine.direct.DirectReader;
import java.util.Optional;

/** Runs tenants' SQL on this machine. The caller decides how many statements run at once, and whose. */
public interface SqlEngine extends AutoCloseable {
    /**
     * Runs a statement to its end, on the calling thread. Interrupting that thread stops it.
     *
     * <p>A {@link io.tallyhouse.model.RequestException} of kind {@code UNAVAILABLE} or {@code UNKNOWN} asks for another
     * attempt. Any other kind is the statement's own failure, and nothing was changed.
     */
    StatementOutcome run(Tenant tenant, Statement statement, Attempt attempt) throws InterruptedException;

    /** Empty unless the statement is a short read that succeeds at once.  It gives the statement about two seconds at most. */
    default Optional<DirectAnswer> readDirectly(DirectReader reader, Job job) {
        return Optional.empty();
    }

    /** Lets go of what a statement's last checkpoint holds. Call it once the statement will never be run again. */
    void release(Tenant tenant, ByteString checkpoint);

    @Override
    void close();
}
