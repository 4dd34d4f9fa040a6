package io.tallyhouse.tests.random.subject;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** A reply of {@code T/files}. The tables here are small enough for one page. */
public record FilesReply(JsonNode json) {
    public FilesReply {
        checkState(!json.has("next-page-token"), "the listing has more pages");
    }

    public long snapshotId() {
        return json.required("snapshot-id").asLong();
    }

    public List<DescribedFile> data() {
        return DescribedFile.all(json.required("data-files"));
    }

    public List<DescribedFile> deletes() {
        return DescribedFile.all(json.required("delete-files"));
    }

    public List<JsonNode> specs() {
        return json.required("partition-specs").valueStream().toList();
    }

    public JsonNode fieldsOf(int specId) {
        return specs().stream()
                .filter(spec -> spec.required("spec-id").asInt() == specId)
                .findAny()
                .orElseThrow()
                .required("fields");
    }

    /** An equality delete of such a spec applies to every partition of every spec. */
    public boolean isUnpartitioned(int specId) {
        return fieldsOf(specId)
                .valueStream()
                .allMatch(field -> field.required("transform").asText().equals("void"));
    }

    /** The rules of Iceberg's specification for which delete files reach a data file. */
    public List<DescribedFile> deletesFrom(DescribedFile data) {
        return deletes().stream()
                .filter(delete -> delete.isEqualityDelete()
                        ? delete.sequence() > data.sequence()
                                && (isUnpartitioned(delete.specId())
                                        || delete.place().equals(data.place()))
                        : delete.sequence() >= data.sequence() && delete.place().equals(data.place()))
                .toList();
    }
}
