package io.tallyhouse.store.disk;

import io.tallyhouse.store.disk.IndexDatabase.Edit;
import java.io.IOException;
import java.util.List;

/**
 * Finds, at a start, an index that has lost some checkpoints and kept later ones, and turns it into that of an old disk.
 * Each of its rows is a vote that the node once cast, so they all stay, and the rest is derived from them again.
 */
record IndexCheck(IndexDatabase database, RedoLog log, Index index) {
    private static final List<Section> MADE_AGAIN = List.of(
            Section.FEED,
            Section.LINKS,
            Section.PACKED,
            Section.TOMBSTONES,
            Section.PACK_USE,
            Section.WANTED,
            Section.CLAIMS,
            Section.OUTGOING,
            Section.FREEABLE);

    boolean findsGap() {
        CheckpointChain links = new CheckpointChain(database);
        return database.get(Section.SUSPECT.key()).isPresent()
                || !(links.haveBegun() ? links.areUnbroken() : hasAsManyRowsAsItCounts());
    }

    /** The first half of the cure, before anything reads the other sections. A crash at any point leaves it suspect. */
    void keepOnlyRows() throws IOException {
        database.write(List.of(new Edit(Section.SUSPECT.key(), new byte[0])).iterator());
        log.storeAll();
        MADE_AGAIN.forEach(section -> database.deleteRange(section.key(), section.end()));
    }

    /** The second half, once the disk is recorded as lost. */
    void deriveTheRest(BatchWriter writer) {
        writer.commit(batch -> batch.state()
                .clearCursors()
                .clearObjects()
                .clearObjectBytes()
                .clearTombstones()
                .clearWanted()
                .clearUnmovedBytes()
                .clearMovedBytes()
                .clearLargeRowsMarked());
        index.pagesOfRows()
                .forEach(page ->
                        writer.commit(batch -> page.forEach(row -> batch.deriveFrom(row.getKey(), row.getValue()))));
        database.write(List.of(new Edit(Section.SUSPECT.key(), null)).iterator());
    }

    /** Only the links can tell at once, and a directory of an earlier format has none. */
    private boolean hasAsManyRowsAsItCounts() {
        return index.pagesOfRows().mapToLong(List::size).sum()
                == index.state().getObjects() + index.state().getTombstones();
    }
}
