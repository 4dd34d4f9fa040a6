package io.tallyhouse.iceberg;

import io.tallyhouse.iceberg.metadata.EncodedListings;
import io.tallyhouse.iceberg.metadata.Listing;
import io.tallyhouse.iceberg.metadata.Listings;
import io.tallyhouse.iceberg.render.ManifestLists;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.TableDescription;
import io.tallyhouse.model.catalog.TableRef;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Loads tables for engines. */
public final class TableLoader {
    /** The first rendering of a large table takes longer than clients wait. Its reader then waits at the store. */
    private static final Duration RENDERING_WAIT = Duration.ofSeconds(2);

    private final Catalog catalog;
    private final Listings listings;
    private final ManifestLists lists;
    private final EncodedListings encoded;

    TableLoader(Catalog catalog, Listings listings, ManifestLists lists, EncodedListings encoded) {
        this.catalog = catalog;
        this.listings = listings;
        this.lists = lists;
        this.encoded = encoded;
    }

    /** Holds and renders the current snapshot. */
    public Listing load(TableRef table) {
        TableDescription description = catalog.pins().hold(table, OptionalLong.empty());
        long snapshotId = description.getHead().getSnapshotId();
        if (snapshotId == 0) {
            return listings.of(table.id(), description);
        }
        CompletableFuture<Void> rendered = lists.prepare(table.id(), description.getDefinition(), snapshotId);
        Listing listing = listings.of(table.id(), description);
        rendered.completeOnTimeout(null, RENDERING_WAIT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        return listing;
    }

    /** The reply to a change that has been applied. */
    public Listing afterChange(TableId table) {
        return Refusals.afterChange(() -> loadEvenIfDropped(TableRef.byId(table)));
    }

    /** The bytes are shared, and must not be changed. */
    public byte[] metadataJson(Listing listing) {
        return encoded.of(listing);
    }

    private Listing loadEvenIfDropped(TableRef table) {
        try {
            return load(table);
        } catch (RequestException failure) {
            if (!Refusals.isGone(failure)) {
                throw failure;
            }
            return listings.of(table.id(), catalog.tables().describe(table));
        }
    }
}
