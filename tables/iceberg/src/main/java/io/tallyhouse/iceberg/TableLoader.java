package io.tallyhouse.iceberg;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tallyhouse.iceberg.commit.TableCommitter.Applied;
import io.tallyhouse.iceberg.metadata.PromisedNames;
import io.tallyhouse.iceberg.metadata.RecentHolds;
import io.tallyhouse.iceberg.metadata.TableEra;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.iceberg.metadata.TableListings;
import io.tallyhouse.iceberg.metadata.TableVersion;
import io.tallyhouse.iceberg.render.ManifestLists;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.KnownTable;
import io.tallyhouse.model.catalog.Pins;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableDescription;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.TableState;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;

/** Loads tables for engines. */
public final class TableLoader {
    private static final int LISTED_TABLES = 20_000;
    private static final KnownTable UNKNOWN = KnownTable.newBuilder()
            .setRenderingName(ManifestLists.FIRST_NOTE_NAME)
            .setWantsFiles(true)
            .build();

    private record Listed(TableEra era, long definitionVersion, int schemaId, String noteName) {}

    private final Cache<TableId, Listed> listed = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(LISTED_TABLES)
            .build();
    private final Catalog catalog;
    private final TableListings listings;
    private final ManifestLists lists;
    private final RecentHolds holds;

    TableLoader(Catalog catalog, TableListings listings, ManifestLists lists, RecentHolds holds) {
        this.catalog = catalog;
        this.listings = listings;
        this.lists = lists;
        this.holds = holds;
    }

    /** Holds the current snapshot. Its manifest list is rendered only if it is read. */
    public TableListing load(TableRef table) {
        Pins.Loaded loaded = catalog.pins().load(table, OptionalLong.empty(), known(table.id()));
        holds.remember(table.id(), loaded.table());
        TableListing listing = listings.of(table.id(), loaded);
        loaded.rendering().ifPresent(note -> lists.expect(listing, note));
        loaded.files().ifPresent(files -> lists.expect(table.id(), files));
        return noted(listing);
    }

    /** Holds the snapshot of a list that is asked for without a load, and brings along what rendering that needs. */
    TableDescription holdFor(TableId table, PromisedNames.ListName name) {
        KnownTable known = known(table).toBuilder()
                .setSnapshotId(name.snapshotId() - 1)
                .setRenderingName(ManifestLists.likelyNoteName(table, name))
                .build();
        return unlessGone(() -> catalog.pins().load(TableRef.byId(table), OptionalLong.of(name.snapshotId()), known))
                .map(loaded -> {
                    Definition definition = loaded.table().getDefinition();
                    listings.expect(table, loaded);
                    loaded.rendering().ifPresent(note -> lists.expect(table, definition, name, note));
                    loaded.files().ifPresent(files -> lists.expect(table, files));
                    note(table, definition, known.getRenderingName());
                    return loaded.table();
                })
                .orElseGet(() -> new SnapshotHolds(catalog).holdIfListed(table, name.snapshotId()));
    }

    private KnownTable known(TableId table) {
        Listed last = listed.getIfPresent(table);
        return last == null
                ? UNKNOWN
                : listings.known(last.era(), last.definitionVersion(), last.schemaId())
                        .setRenderingName(last.noteName())
                        .setWantsFiles(true)
                        .build();
    }

    private TableListing noted(TableListing listing) {
        note(listing.table(), listing.definition(), lists.likelyNoteName(listing));
        return listing;
    }

    private void note(TableId table, Definition definition, String noteName) {
        listed.put(
                table,
                new Listed(
                        TableEra.of(table, definition),
                        definition.getVersion(),
                        definition.getCurrentSchemaId(),
                        noteName));
    }

    private TableDescription hold(TableRef table) {
        return holds.remember(table.id(), catalog.pins().hold(table, OptionalLong.empty()));
    }

    /** The reply to a create: the table as it began, whatever has become of it before a resend. */
    public TableListing afterCreate(TableId table) {
        return IcebergRefusals.afterChange(() -> {
            TableRef ref = TableRef.byId(table);
            // A load brings the schema, the spec and the sort order with its hold.
            Definition present = unlessGone(() -> load(ref).definition())
                    .orElseGet(() -> catalog.tables().describe(ref).getDefinition());
            return withoutSnapshots(
                    table,
                    present.getVersion() == 1
                            ? present
                            : unlessGone(() -> catalog.tables().definition(table, 1))
                                    .orElse(present));
        });
    }

    /** The reply to a commit that has been applied. A table that was dropped since shows only what is still held. */
    public TableListing afterCommit(Applied commit, List<RequestKey> keys) {
        TableId table = commit.table();
        return IcebergRefusals.afterChange(() -> commit.held()
                .map(held -> holds.remember(table, held))
                .or(() -> unlessGone(() -> hold(TableRef.byId(table))))
                .filter(now -> now.getHead().getState() != TableState.DROPPED)
                .flatMap(now -> unlessGone(() -> noted(listings.of(table, now))))
                .orElseGet(() -> dropped(table, keys)));
    }

    private TableListing dropped(TableId table, List<RequestKey> keys) {
        TableDescription last = catalog.tables().describe(TableRef.byId(table));
        long snapshotId = catalog.commits()
                .firstAnswer(table, keys)
                .map(CommitResult::getSnapshotId)
                .orElse(last.getHead().getSnapshotId());
        TableVersion version = new TableVersion(snapshotId, last.getDefinition().getVersion(), snapshotId);
        return unlessGone(() -> listings.of(table, version, last.getDefinition(), List.of()))
                .orElseGet(() -> withoutSnapshots(table, last.getDefinition()));
    }

    private TableListing withoutSnapshots(TableId table, Definition definition) {
        return listings.of(table, new TableVersion(0, definition.getVersion(), 0), definition, List.of());
    }

    private static <T> Optional<T> unlessGone(Supplier<T> read) {
        try {
            return Optional.of(read.get());
        } catch (RequestException failure) {
            if (!IcebergRefusals.isGone(failure)) {
                throw failure;
            }
            return Optional.empty();
        }
    }
}
