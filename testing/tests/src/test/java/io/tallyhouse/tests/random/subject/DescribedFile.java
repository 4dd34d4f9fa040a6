package io.tallyhouse.tests.random.subject;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.catalog.Partitions;
import java.util.List;

/** A data or delete file, as a reply describes it. */
public record DescribedFile(JsonNode json) {
    public String path() {
        return json.required("file-path").asText();
    }

    public int specId() {
        return json.required("spec-id").asInt();
    }

    public JsonNode partition() {
        return json.required("partition");
    }

    /** The value of a dropped column shows only in the partition's key. */
    public boolean isInNanPartition() {
        return partition().toString().contains("NaN")
                || Partitions.hasNan(
                        ByteString.fromHex(json.path("partition-key").asText()));
    }

    /** Equal for the files of one partition of one spec. */
    public String place() {
        return "spec " + specId() + " "
                + json.path("partition-key").asText(partition().toString());
    }

    public long sequence() {
        return json.required("data-sequence-number").asLong();
    }

    public boolean isEqualityDelete() {
        return json.required("content").asText().equals("equality-deletes");
    }

    public static List<DescribedFile> all(JsonNode files) {
        return files.valueStream().map(DescribedFile::new).toList();
    }
}
