package io.tallyhouse.iceberg;

import io.tallyhouse.iceberg.commit.ImportMemory;
import io.tallyhouse.iceberg.commit.RecentUploads;
import io.tallyhouse.iceberg.commit.RetryTurns;
import io.tallyhouse.iceberg.commit.TableCommitter;
import io.tallyhouse.iceberg.metadata.DefinitionJson;
import io.tallyhouse.iceberg.metadata.Histories;
import io.tallyhouse.iceberg.metadata.Layouts;
import io.tallyhouse.iceberg.metadata.Mappings;
import io.tallyhouse.iceberg.metadata.RecentHolds;
import io.tallyhouse.iceberg.metadata.TableListings;
import io.tallyhouse.iceberg.plan.ScanPlanner;
import io.tallyhouse.iceberg.render.ManifestLists;
import io.tallyhouse.iceberg.render.OtherRenderers;
import io.tallyhouse.iceberg.render.Renderings;
import io.tallyhouse.iceberg.view.Views;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.RenderedObjects;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Tables as Iceberg, in both directions. One serves a whole node. */
public final class IcebergService {
    /** An engine's job may write for minutes before it commits, and no orphan is swept so soon. */
    private static final int UPLOAD_LIVES_PER_HOLD = 100;

    private final TableLoader loader;
    private final TableCommitter committer;
    private final Views views;
    private final ScanPlanner planner;
    private final RenderedObjects renderedObjects;

    public IcebergService(
            Catalog catalog,
            ObjectStore store,
            Scheduler scheduler,
            OtherRenderers others,
            Settings settings,
            LongSupplier nanos) {
        // Lists, plans and definitions get an eighth of the memory each. History gets what holds and uploads leave of
        // the rest.
        long cacheBytes = settings.get(IcebergSettings.CACHE_BYTES) / 8;
        long historyBytes = 4 * cacheBytes + cacheBytes / 4;
        DefinitionJson parts = new DefinitionJson(catalog.tables(), cacheBytes / 2);
        Layouts layouts = new Layouts(parts, cacheBytes / 4);
        Histories histories = new Histories(
                catalog.tables(), historyBytes, settings.get(IcebergSettings.LISTED_SNAPSHOTS), cacheBytes);
        TableListings listings = new TableListings(parts, histories, new Mappings(catalog.tables(), cacheBytes / 4));
        Renderings renderings = new Renderings(catalog, store);
        ManifestLists lists =
                new ManifestLists(catalog, renderings, layouts, histories, scheduler, others, nanos, cacheBytes);
        ImportMemory memory = new ImportMemory(settings.get(IcebergSettings.IMPORT_BYTES));
        Duration hold = catalog.pins().holdDuration();
        RecentUploads uploads = new RecentUploads(hold.dividedBy(UPLOAD_LIVES_PER_HOLD), nanos, cacheBytes / 2);
        RecentHolds holds = new RecentHolds(hold, nanos, cacheBytes / 8);
        loader = new TableLoader(catalog, listings, lists, holds);
        committer = new TableCommitter(
                catalog, store, listings, layouts, lists, holds, uploads, memory, new RetryTurns(catalog, nanos));
        views = new Views(catalog);
        planner = new ScanPlanner(catalog, listings, layouts, cacheBytes);
        renderedObjects = new PromisedFiles(catalog, loader, renderings, listings, lists, holds, uploads);
    }

    public TableLoader loader() {
        return loader;
    }

    public TableCommitter committer() {
        return committer;
    }

    public Views views() {
        return views;
    }

    public ScanPlanner planner() {
        return planner;
    }

    /** The hook for the S3 front. */
    public RenderedObjects renderedObjects() {
        return renderedObjects;
    }
}
