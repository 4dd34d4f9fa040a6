package io.tallyhouse.iceberg.render;

import io.tallyhouse.iceberg.metadata.PromisedNames;
import io.tallyhouse.iceberg.metadata.TableEra;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.IdLine;

/**
 * The lists of one edition of a table, each of which may build on an earlier one.
 *
 * @param isGuarded they are for clients that get all the guards against Spark's faults, and share no file with the plain ones
 */
record Series(TableId table, Definition definition, int edition, boolean isGuarded) {
    record Key(TableEra era, int edition, boolean isGuarded, long snapshotId) {}

    Series(TableListing listing) {
        this(
                listing.table(),
                listing.definition(),
                Definitions.edition(listing.definition()),
                listing.guards().coverManifests());
    }

    String noteName() {
        return (isGuarded ? "guarded-" : "") + ManifestLists.FIRST_NOTE_NAME + noteSuffix();
    }

    PromisedNames.ListName listName(long snapshotId) {
        return new PromisedNames.ListName(snapshotId, edition, isGuarded);
    }

    /** That of release 0.2.0. */
    String formerNoteName() {
        return "list" + noteSuffix();
    }

    Key key(long snapshotId) {
        return new Key(TableEra.of(table, definition), edition, isGuarded, snapshotId);
    }

    /** Files that were rendered before a rebuild may be gone, so each era has renderings of its own too. */
    private String noteSuffix() {
        long era = IdLine.of(definition).lastSkipped();
        return (era == 0 ? "" : "-" + era) + (edition == 0 ? "" : "." + edition);
    }
}
