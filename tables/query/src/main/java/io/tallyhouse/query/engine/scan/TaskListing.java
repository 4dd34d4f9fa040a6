package io.tallyhouse.query.engine.scan;

import com.google.common.collect.AbstractIterator;
import io.tallyhouse.client.ListedFile;
import io.tallyhouse.data.deletes.DeleteIndex;
import io.tallyhouse.model.Failure;
import java.util.Iterator;
import org.apache.iceberg.FileContent;
import org.jspecify.annotations.Nullable;

/** Pairs a listing's data files with their deletes, which the listing gives first. It holds one page of data files. */
final class TaskListing extends AbstractIterator<ScanTask> {
    private static final int MAX_DELETE_FILES = 100_000;

    private final Iterator<ListedFile> files;
    private final DeleteIndex<TableFile> deletes =
            new DeleteIndex<>(file -> file.listed().entry());
    private int deletesWeight;

    TaskListing(Iterable<ListedFile> listing) {
        this.files = listing.iterator();
    }

    /** The delete files that it holds, which are all listed before the first task. */
    static int deletesIn(Iterator<ScanTask> tasks) {
        return tasks.hasNext() && tasks instanceof TaskListing listing ? listing.deletesWeight : 0;
    }

    @Override
    protected @Nullable ScanTask computeNext() {
        while (files.hasNext()) {
            TableFile file = TableFile.of(files.next());
            if (file.listed().file().content() == FileContent.DATA) {
                return new ScanTask(file, deletes.applyingTo(file.listed().entry()));
            }
            deletesWeight += file.weight();
            if (deletesWeight > MAX_DELETE_FILES) {
                throw Failure.TOO_LARGE.because(
                        "the scan has over 100,000 delete files; narrow it, or wait for compaction");
            }
            deletes.add(file);
        }
        return endOfData();
    }
}
