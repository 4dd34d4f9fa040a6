package io.tallyhouse.query.engine;

import com.google.protobuf.ByteString;
import io.tallyhouse.client.Tenant;

/** Runs tenants' SQL on this machine. The caller decides how many statements run at once, and whose. */
public interface SqlEngine extends AutoCloseable {
    /**
     * Runs a statement to its end, on the calling thread. Interrupting that thread stops it.
     *
     * <p>A {@link io.tallyhouse.model.RequestException} of kind {@code UNAVAILABLE} or {@code UNKNOWN} asks for another
     * attempt. Any other kind is the statement's own failure, and nothing was changed.
     */
    StatementOutcome run(Tenant tenant, Statement statement, Attempt attempt) throws InterruptedException;

    /** Lets go of what a statement's last checkpoint holds. Call it once the statement will never be run again. */
    void release(Tenant tenant, ByteString checkpoint);

    @Override
    void close();
}
