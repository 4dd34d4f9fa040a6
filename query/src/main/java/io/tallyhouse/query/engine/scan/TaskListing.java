package io.tallyhouse.query.engine.scan;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.tallyhouse.client.ListedFile;
import io.tallyhouse.model.Failure;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.jspecify.annotations.Nullable;

/** Pairs a listing's data files with their deletes, which the listing gives first. It holds one page of data files. */
final class TaskListing extends AbstractIterator<ScanTask> {
    private static final int MAX_DELETE_FILES = 100_000;
    private static final Object EVERYWHERE = new Object();

    private final Iterator<ListedFile> files;

    /** By the one data file, the partition or the whole table that they reach. */
    private final ListMultimap<Object, TableFile> deletes = ArrayListMultimap.create();

    TaskListing(Iterable<ListedFile> listing) {
        this.files = listing.iterator();
    }

    @Override
    protected @Nullable ScanTask computeNext() {
        while (files.hasNext()) {
            TableFile file = TableFile.of(files.next());
            if (file.listed().file().content() == FileContent.DATA) {
                return new ScanTask(file, deletesFrom(file));
            }
            if (deletes.size() == MAX_DELETE_FILES) {
                throw Failure.TOO_LARGE.because(
                        "the scan has over 100,000 delete files; narrow it, or wait for compaction");
            }
            deletes.put(reach(file), file);
        }
        return endOfData();
    }

    private List<TableFile> deletesFrom(TableFile data) {
        return Stream.of(data.location(), data.partition(), EVERYWHERE)
                .flatMap(reach -> deletes.get(reach).stream())
                .filter(delete -> delete.listed().deletesFrom(data.listed()))
                .toList();
    }

    private static Object reach(TableFile delete) {
        DeleteFile file = (DeleteFile) delete.listed().file();
        if (file.content() == FileContent.EQUALITY_DELETES) {
            return delete.listed().spec().isUnpartitioned() ? EVERYWHERE : delete.partition();
        }
        return file.referencedDataFile() == null ? delete.partition() : file.referencedDataFile();
    }
}
