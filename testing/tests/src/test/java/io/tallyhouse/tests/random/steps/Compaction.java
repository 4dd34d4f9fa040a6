package io.tallyhouse.tests.random.steps;

import static java.util.stream.Collectors.toSet;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import io.tallyhouse.client.Commit;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.tests.random.model.Column;
import io.tallyhouse.tests.random.model.EqualityDelete;
import io.tallyhouse.tests.random.model.Field;
import io.tallyhouse.tests.random.model.ModelFilter;
import io.tallyhouse.tests.random.model.Row;
import io.tallyhouse.tests.random.subject.DescribedFile;
import io.tallyhouse.tests.random.subject.FilesReply;
import io.tallyhouse.tests.random.subject.Subject;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;

/**
 * Has the cluster's workers rewrite every data file. Nothing asks them to, so this makes it due: a table's turn comes at
 * once after 64 new files, and a small file that a delete may reach is rewritten. The delete here matches no row.
 */
record Compaction(Subject subject) {
    static final String ENABLED = "compaction.enabled";

    private static final int FILES_FOR_A_TURN = 64;
    private static final EqualityDelete NO_ROW =
            new EqualityDelete(List.of(Column.ID), List.of(new Row(Map.of(Field.ID.key(), -1L))));

    void run() {
        FilesReply before = subject.list(ModelFilter.ALL);
        subject.note("compaction");
        DeleteFiles files = new DeleteFiles(subject);
        pad(files, before);
        files.commit("delete", before, List.of(files.equalities(DeleteFiles.Place.EVERYWHERE, NO_ROW)));
        subject.table().updateProperties(update -> update.remove(ENABLED));
        await("compaction applies and removes every delete file")
                .atMost(TestCluster.PATIENCE)
                .pollInSameThread()
                .dontCatchUncaughtExceptions()
                .until(() -> subject.list(ModelFilter.ALL).deletes().size(), left -> left == 0);
        subject.table().updateProperties(update -> update.set(ENABLED, "false"));
        Set<String> left = subject.list(ModelFilter.ALL).data().stream()
                .map(DescribedFile::path)
                .collect(toSet());
        subject.tally()
                .add(
                        "files compacted",
                        before.data().stream()
                                .filter(file -> !left.contains(file.path()))
                                .count());
    }

    /** These files leave again before anything reads them. */
    private void pad(DeleteFiles files, FilesReply before) {
        List<DataFile> padding = new ArrayList<>();
        while (padding.size() + before.data().size() < FILES_FOR_A_TURN) {
            String path = files.newPath();
            subject.table().storage().put(path, new byte[1]);
            padding.add(DataFiles.builder(PartitionSpec.unpartitioned())
                    .withPath(path)
                    .withFileSizeInBytes(1)
                    .withRecordCount(1)
                    .build());
        }
        if (!padding.isEmpty()) {
            long padded = subject.table().commit(Commit.append(padding));
            subject.table()
                    .commit(Commit.delete(List.of(), Lists.transform(padding, DataFile::location))
                            .onBase(padded));
        }
    }
}
