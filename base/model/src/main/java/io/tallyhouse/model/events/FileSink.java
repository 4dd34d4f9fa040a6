package io.tallyhouse.model.events;

import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableRef;
import java.util.Optional;

/** Turns a posted Parquet file into rows of a table. Calls block, and fail with a {@link RequestException}. */
public interface FileSink {
    /**
     * Returns once all of its rows are stored and committed. A resend with a known key gets the first answer.
     *
     * @param trustFooter the writer vouches for the statistics, as it does for those of a commit
     */
    Receipt append(TableRef table, byte[] parquet, boolean trustFooter, Optional<RequestKey> key);
}
