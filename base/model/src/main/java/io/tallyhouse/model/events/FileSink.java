package io.tallyhouse.model.events;

import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Steps;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableRef;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Turns a posted Parquet file into rows of a table. It fails with a {@link RequestException}. */
public interface FileSink {
    /**
     * Completes once all of its rows are stored and committed. A resend with a known key gets the first answer.
     *
     * @param trustFooter the writer vouches for the statistics, as it does for those of a commit
     */
    CompletableFuture<Receipt> append(
            TableRef table, byte[] parquet, boolean trustFooter, Optional<RequestKey> key, Steps steps);
}
