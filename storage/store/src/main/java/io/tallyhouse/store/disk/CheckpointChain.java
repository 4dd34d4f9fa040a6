package io.tallyhouse.store.disk;

import io.tallyhouse.store.disk.IndexDatabase.Edit;
import java.util.List;

/**
 * Shows whether the database lacks a checkpoint although it has a later one, as RocksDB does without a word when the end
 * of its MANIFEST is lost. The first checkpoint puts links 0 and 1, and each later one replaces the last link with the
 * next. So a gap either takes link 0 or leaves a third.
 */
record CheckpointChain(IndexDatabase database) {
    private static final byte[] NOTHING = {};

    /** The edits that go with the next checkpoint. */
    List<Edit> next() {
        List<Long> links = stored();
        if (links.isEmpty()) {
            return List.of(new Edit(Section.LINKS.key(0), NOTHING), new Edit(Section.LINKS.key(1), NOTHING));
        }
        long last = links.getLast();
        return List.of(new Edit(Section.LINKS.key(last), null), new Edit(Section.LINKS.key(last + 1), NOTHING));
    }

    /** False until the first checkpoint in this format. */
    boolean haveBegun() {
        return !stored().isEmpty();
    }

    boolean areUnbroken() {
        List<Long> links = stored();
        return links.size() == 2 && links.getFirst() == 0;
    }

    private List<Long> stored() {
        return database.scan(Section.LINKS.key(), Section.LINKS.end(), Integer.MAX_VALUE).stream()
                .map(link -> Section.firstNumber(link.key()))
                .toList();
    }
}
