package io.tallyhouse.iceberg.render;

import io.tallyhouse.iceberg.metadata.TableEra;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.IdLine;

/** The lists of one edition of a table, each of which may build on an earlier one. */
record Series(TableId table, Definition definition, int edition) {
    record Key(TableEra era, int edition, long snapshotId) {}

    Series(TableId table, Definition definition) {
        this(table, definition, Definitions.edition(definition));
    }

    /** Files that were rendered before a rebuild may be gone, so each era has renderings of its own too. */
    String noteName() {
        long era = IdLine.of(definition).lastSkipped();
        return ManifestLists.FIRST_NOTE_NAME + (era == 0 ? "" : "-" + era) + (edition == 0 ? "" : "." + edition);
    }

    Key key(long snapshotId) {
        return new Key(TableEra.of(table, definition), edition, snapshotId);
    }
}
