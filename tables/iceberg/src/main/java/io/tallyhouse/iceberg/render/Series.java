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

    String noteName() {
        return ManifestLists.FIRST_NOTE_NAME + noteSuffix();
    }

    /** That of release 0.2.0. */
    String formerNoteName() {
        return "list" + noteSuffix();
    }

    Key key(long snapshotId) {
        return new Key(TableEra.of(table, definition), edition, snapshotId);
    }

    /** Files that were rendered before a rebuild may be gone, so each era has renderings of its own too. */
    private String noteSuffix() {
        long era = IdLine.of(definition).lastSkipped();
        return (era == 0 ? "" : "-" + era) + (edition == 0 ? "" : "." + edition);
    }
}
