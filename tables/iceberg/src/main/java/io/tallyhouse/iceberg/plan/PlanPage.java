package io.tallyhouse.iceberg.plan;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.util.JsonUtil;

/**
 * Some of a scan's tasks.
 *
 * @param rest what to send for more, unless these are the last
 */
public record PlanPage(
        List<Task> tasks, Map<Integer, PartitionSpec> specs, String residualJson, Optional<String> rest) {
    record Task(DataFile file, List<DeleteFile> deletes) {}

    /** Writes the fields that the replies of both planning routes share. */
    public void writeFields(JsonGenerator json) throws IOException {
        JsonUtil.writeStringArray("plan-tasks", rest.stream().toList(), json);
        Map<String, Integer> indexes = new HashMap<>();
        json.writeArrayFieldStart("delete-files");
        for (Task task : tasks) {
            for (DeleteFile file : task.deletes()) {
                if (indexes.putIfAbsent(file.location(), indexes.size()) == null) {
                    write(file, json);
                }
            }
        }
        json.writeEndArray();
        json.writeArrayFieldStart("file-scan-tasks");
        for (Task task : tasks) {
            json.writeStartObject();
            json.writeFieldName("data-file");
            write(task.file(), json);
            JsonUtil.writeIntegerArray(
                    "delete-file-references",
                    Lists.transform(task.deletes(), file -> requireNonNull(indexes.get(file.location()))),
                    json);
            json.writeFieldName("residual-filter");
            json.writeRawValue(residualJson);
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private void write(ContentFile<?> file, JsonGenerator json) throws IOException {
        ContentFileParser.toJson(file, specs.get(file.specId()), json);
    }
}
