package io.tallyhouse.gateway;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Steps;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.events.EventPost;
import io.tallyhouse.model.events.EventSink;
import io.tallyhouse.model.events.FileSink;
import io.tallyhouse.model.events.Receipt;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Checks the table's name, as ingest does, and then refuses the events. */
record NoEvents(Backend backend) implements EventSink, FileSink {
    @Override
    public CompletableFuture<Receipt> append(
            TableRef table, byte[] parquet, boolean trustFooter, Optional<RequestKey> key, Steps steps) {
        return steps.run(true, () -> {
            backend.catalog().tables().head(table);
            throw Failure.INVALID.because("there is no file");
        });
    }

    @Override
    public Receipt append(TableRef table, EventPost post) {
        backend.catalog().tables().head(table);
        throw Failure.INVALID.because("there are no events");
    }

    @Override
    public DefinitionChange firstDefinition(int tenant, EventPost post, Optional<String> partitionBy) {
        throw Failure.INVALID.because("there are no events");
    }
}
