package io.tallyhouse.model.events;

import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableRef;
import java.util.Optional;

/** Turns a posted Parquet file into rows of a table. Calls block, and fail with a {@link RequestException}. */
public interface FileSink {
    /** Returns once all of its rows are stored and committed. A resend with a known key gets the first answer. */
    Receipt append(TableRef table, byte[] parquet, Optional<RequestKey> key);
}
