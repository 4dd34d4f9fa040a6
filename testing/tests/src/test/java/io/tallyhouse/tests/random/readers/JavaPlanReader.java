package io.tallyhouse.tests.random.readers;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.tests.random.forms.JavaForms;
import io.tallyhouse.tests.random.model.ModelFilter;
import io.tallyhouse.tests.random.model.Row;
import io.tallyhouse.tests.random.subject.DescribedFile;
import io.tallyhouse.tests.random.subject.Subject;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Table;
import org.apache.iceberg.io.CloseableIterable;

/** The files that Iceberg's Java library finds in the server's manifests, also where PyIceberg is excused. */
record JavaPlanReader(Subject subject, Table loaded) implements Reader {
    @Override
    public String name() {
        return "Java's plan";
    }

    /** Only the whole table, since the library's own filters are wrong at several edges. */
    @Override
    public int filters() {
        return 1;
    }

    @Override
    public List<Row> rows(ModelFilter filter) {
        try (CloseableIterable<FileScanTask> tasks =
                loaded.newScan().filter(JavaForms.filter(filter)).planFiles()) {
            return Streams.stream(tasks)
                    .flatMap(task -> subject
                            .files()
                            .rows(
                                    subject.contents(),
                                    described(task.file()),
                                    Lists.transform(task.deletes(), JavaPlanReader::described))
                            .stream())
                    .filter(row -> logic().keeps(filter, row))
                    .toList();
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }

    private static DescribedFile described(ContentFile<?> file) {
        return new DescribedFile(RestJson.MAPPER
                .createObjectNode()
                .put("file-path", file.location())
                .put("file-size-in-bytes", file.fileSizeInBytes())
                .put("content", file.content() == FileContent.EQUALITY_DELETES ? "equality-deletes" : "other"));
    }
}
