package io.tallyhouse.tests.random.readers;

import io.tallyhouse.tests.random.model.ModelFilter;
import io.tallyhouse.tests.random.model.Row;
import io.tallyhouse.tests.random.subject.FilesReply;
import io.tallyhouse.tests.random.subject.Subject;
import java.util.List;

/** What a faultless reader finds in the files that {@code T/files} lists. */
record FilesReader(Subject subject, FilesReply whole) implements Reader {
    @Override
    public String name() {
        return "T/files";
    }

    @Override
    public int filters() {
        return Readers.FILTERS;
    }

    @Override
    public List<Row> rows(ModelFilter filter) {
        FilesReply listing = subject.list(filter);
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
