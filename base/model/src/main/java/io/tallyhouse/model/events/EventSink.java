package io.tallyhouse.model.events;

import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.TableRef;
import java.util.Optional;

/** Turns posted events into rows of a table. Calls block, and fail with a {@link RequestException}. */
public interface EventSink {
    /** Returns once all of the post's events are committed. A resend with a known key gets the first answer. */
    Receipt append(TableRef table, EventPost post);

    /**
     * The definition of a table that can take these events, or the refusal that it would give. It changes nothing.
     *
     * @param partitionBy the field whose day partitions the table, or {@code none}; if absent, the event's time
     */
    DefinitionChange firstDefinition(int tenant, EventPost post, Optional<String> partitionBy);
}
