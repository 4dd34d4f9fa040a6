package io.tallyhouse.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/** Iceberg's builders refuse to change a table whose logs are over a minute ahead of this machine's clock. */
public final class UndatedMetadata {
    private UndatedMetadata() {}

    /** A loaded table without its logs, and without the location that a change would add to one. */
    public static TableMetadata of(JsonNode loaded) {
        ObjectNode metadata = JsonNodeFactory.instance.objectNode().setAll((ObjectNode) loaded.required("metadata"));
        return TableMetadataParser.fromJson(metadata.remove(List.of("snapshot-log", "metadata-log")));
    }
}
