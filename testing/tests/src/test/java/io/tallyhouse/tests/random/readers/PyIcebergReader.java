package io.tallyhouse.tests.random.readers;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.tests.random.forms.JsonForms;
import io.tallyhouse.tests.random.model.ModelFilter;
import io.tallyhouse.tests.random.model.Row;
import io.tallyhouse.tests.random.subject.DescribedFile;
import io.tallyhouse.tests.random.subject.FilesReply;
import io.tallyhouse.tests.random.subject.PyIcebergLimits;
import io.tallyhouse.tests.random.subject.Subject;
import java.util.List;
import java.util.Optional;

/** Stock PyIceberg, through the manifests that the server renders. */
record PyIcebergReader(Subject subject, FilesReply listing, Depth depth) implements Reader {
    enum Depth {
        /** It does everything. */
        SCAN,
        /** It only chooses the files, which it can for some filters that Arrow cannot apply. */
        PLAN
    }

    @Override
    public String name() {
        return depth == Depth.SCAN ? "PyIceberg" : "PyIceberg's plan";
    }

    @Override
    public Optional<String> excuse(ModelFilter filter) {
        return PyIcebergLimits.whyNotScan(subject, listing, filter)
                .or(() -> PyIcebergLimits.whyNotFilterRows(subject, filter).filter(_ -> depth == Depth.SCAN));
    }

    @Override
    public Optional<String> excuse(RuntimeException failure) {
        return PyIcebergLimits.explain(failure);
    }

    @Override
    public boolean isUndecided(ModelFilter filter, Row row) {
        // A scan binds the filter to each file's own schema too.
        return PyIcebergLimits.isUndecided(
                filter,
                row,
                column -> (depth == Depth.SCAN ? subject.firstField(column) : column.field()).required(),
                column -> depth == Depth.SCAN && PyIcebergLimits.hidesNan(subject, listing, row, column));
    }

    @Override
    public Row blurred(Row row) {
        return PyIcebergLimits.withEmpties(subject.schema(), row);
    }

    @Override
    public int filters() {
        return depth == Depth.SCAN ? 4 : 8;
    }

    @Override
    public List<Row> rows(ModelFilter filter) {
        JsonNode given = JsonForms.PYTHON.write(filter);
        if (depth == Depth.SCAN) {
            return subject.python("scan", given)
                    .valueStream()
                    .map(row -> (Row) JsonForms.read(subject.schema(), row))
                    .toList();
        }
        return subject.python("plan", given)
                .valueStream()
                .map(DescribedFile::all)
                .flatMap(task ->
                        subject
                                .files()
                                .rows(subject.contents(), task.getFirst(), task.subList(1, task.size()))
                                .stream())
                .filter(row -> logic().keeps(filter, row))
                .toList();
    }
}
