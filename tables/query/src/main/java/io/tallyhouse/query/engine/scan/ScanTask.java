package io.tallyhouse.query.engine.scan;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** A data file, and the delete files that may reach its rows. */
public record ScanTask(TableFile data, List<TableFile> deletes) {
    /** Each once. */
    static List<TableFile> files(List<ScanTask> tasks) {
        List<TableFile> files = new ArrayList<>();
        Set<UUID> seen = new HashSet<>();
        for (ScanTask task : tasks) {
            files.add(task.data);
            task.deletes.stream().filter(delete -> seen.add(delete.id())).forEach(files::add);
        }
        return files;
    }
}
