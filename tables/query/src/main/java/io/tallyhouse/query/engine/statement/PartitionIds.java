package io.tallyhouse.query.engine.statement;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhouse.client.http.RestJson;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.TableMetadata;

/** Engines put the fields of all of a table's specs in one struct, so an id or a name may mean only one of them. */
final class PartitionIds {
    private PartitionIds() {}

    /** The wanted spec, in which a field that the table has had keeps its id, and any other gets a new one. */
    static PartitionSpec following(TableMetadata table, PartitionSpec wanted) {
        List<PartitionField> earlier =
                table.specs().stream().flatMap(spec -> spec.fields().stream()).toList();
        ObjectNode spec = RestJson.MAPPER.createObjectNode().put("spec-id", wanted.specId());
        ArrayNode fields = spec.putArray("fields");
        int lastId = table.lastAssignedPartitionId();
        for (PartitionField field : wanted.fields()) {
            Optional<PartitionField> same = earlier.stream()
                    .filter(old -> old.sourceId() == field.sourceId()
                            && old.transform()
                                    .toString()
                                    .equals(field.transform().toString()))
                    .findFirst();
            int id = same.isPresent() ? same.get().fieldId() : ++lastId;
            boolean isTaken = earlier.stream()
                    .anyMatch(old -> old.fieldId() != id && old.name().equals(field.name()));
            fields.addObject()
                    .put("field-id", id)
                    .put("name", isTaken ? field.name() + "_" + id : field.name())
                    .put("source-id", field.sourceId())
                    .put("transform", field.transform().toString());
        }
        return PartitionSpecParser.fromJson(wanted.schema(), spec);
    }
}
