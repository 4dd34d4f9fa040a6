package io.tallyhouse.tests.random.readers;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.tests.random.forms.JsonForms;
import io.tallyhouse.tests.random.model.ModelFilter;
import io.tallyhouse.tests.random.model.Row;
import io.tallyhouse.tests.random.subject.DescribedFile;
import io.tallyhouse.tests.random.subject.FilesReply;
import io.tallyhouse.tests.random.subject.Subject;
import java.util.List;

/** What a faultless reader finds in the tasks that {@code T/plan} gives, with the deletes that each names. */
record PlanReader(Subject subject, FilesReply whole) implements Reader {
    @Override
    public String name() {
        return "T/plan";
    }

    @Override
    public int filters() {
        return Readers.FILTERS;
    }

    @Override
    public List<Row> rows(ModelFilter filter) {
        JsonNode plan =
                subject.post("plan", RestJson.MAPPER.createObjectNode().set("filter", JsonForms.ICEBERG.write(filter)));
        checkState(plan.path("plan-tasks").isEmpty(), "the plan has more pages");
        List<DescribedFile> deletes = DescribedFile.all(plan.path("delete-files"));
        JsonNode tasks = plan.path("file-scan-tasks");
        subject.tally().add("files pruned by T/plan", whole.data().size() - tasks.size());
        return tasks.valueStream()
                .flatMap(task -> subject
                        .files()
                        .rows(
                                subject.contents(),
                                new DescribedFile(task.required("data-file")),
                                task.path("delete-file-references")
                                        .valueStream()
                                        .map(index -> deletes.get(index.asInt()))
                                        .toList())
                        .stream())
                .filter(row -> logic().keeps(filter, row))
                .toList();
    }
}
