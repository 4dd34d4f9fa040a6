package io.tallyhouse.tests.random.readers;

import io.tallyhouse.tests.random.model.Filter;
import io.tallyhouse.tests.random.model.Row;
import io.tallyhouse.tests.random.subject.Listing;
import io.tallyhouse.tests.random.subject.Subject;
import java.util.List;

/** What a faultless reader finds in the files that {@code T/files} lists. */
record FilesReader(Subject subject, Listing whole) implements Reader {
    @Override
    public String name() {
        return "T/files";
    }

    @Override
    public int filters() {
        return Readers.FILTERS;
    }

    @Override
    public List<Row> rows(Filter filter) {
        Listing listing = subject.list(filter);
        subject.tally()
                .add(
                        "files pruned by T/files",
                        whole.data().size() - listing.data().size());
        return listing.data().stream()
                .flatMap(data -> subject.files().rows(subject.contents(), data, listing.deletesFrom(data)).stream())
                .filter(row -> logic().keeps(filter, row))
                .toList();
    }
}
