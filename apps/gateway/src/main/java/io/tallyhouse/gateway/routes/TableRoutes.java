package io.tallyhouse.gateway.routes;

import static io.netty.handler.codec.http.HttpMethod.GET;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.NodeView;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ColumnStatistics;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.IdGap;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.TableStatistics;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.catalog.Totals;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.types.Type;

/** A table as it is now: its head, its properties and its statistics. */
public record TableRoutes(Backend backend, NodeView node) implements RouteSet {
    @Override
    public void addTo(Routes routes) {
        routes.tenant(GET, Routes.TABLE + "/head", request -> backend.onTable(request, this::head));
        routes.tenant(GET, Routes.TABLE + "/properties", request -> backend.onTable(request, this::properties));
        routes.tenant(GET, Routes.TABLE + "/statistics", request -> backend.onTable(request, this::statistics));
    }

    private Response head(TableRef table) {
        Head head = tables().head(table);
        TableLayout layout = tables().layout(table.id(), head.getDefinitionVersion());
        Schema schema = schema(tables(), table.id(), head.getSchemaId(), layout);
        Response response = Response.streamed(json -> {
            json.writeStartObject();
            json.writeStringField("table-uuid", table.id().toString());
            json.writeStringField("location", table.id().location());
            json.writeNumberField("shard", node.shardOf(table.id()));
            json.writeNumberField("oldest-snapshot-id", head.getFloor());
            writeGaps(head, json);
            if (!head.getOffsets().isEmpty()) {
                json.writeStringField("offsets", head.getOffsets());
            }
            writeTotals(head, json);
            json.writeFieldName("schema");
            SchemaParser.toJson(schema, json);
            json.writeFieldName("partition-spec");
            PartitionSpecParser.toJson(layout.spec(head.getSpecId()), json);
            json.writeEndObject();
        });
        return node.namingLeader(table.id(), response);
    }

    private static void writeGaps(Head head, JsonGenerator json) throws IOException {
        if (head.getGapsCount() > 0) {
            json.writeArrayFieldStart("skipped-snapshot-ids");
            for (IdGap gap : head.getGapsList()) {
                json.writeArray(new long[] {gap.getAfter() + 1, gap.getThrough()}, 0, 2);
            }
            json.writeEndArray();
        }
    }

    private Response properties(TableRef table) {
        Map<String, String> properties =
                tables().describe(table).getDefinition().getPropertiesMap();
        return Response.json(Json.object().set("properties", Json.tree(new TreeMap<>(properties))));
    }

    private Response statistics(TableRef table) {
        TableStatistics statistics = tables().statistics(table);
        Head head = statistics.getHead();
        Schema schema = schema(
                tables(), table.id(), head.getSchemaId(), tables().layout(table.id(), head.getDefinitionVersion()));
        return Response.streamed(json -> {
            json.writeStartObject();
            writeTotals(head, json);
            json.writeArrayFieldStart("columns");
            for (ColumnStatistics column : statistics.getColumnsList()) {
                if (schema.findField(column.getFieldId()) != null) {
                    writeColumn(column, schema, head.getTotals().getDataFiles(), json);
                }
            }
            json.writeEndArray();
            json.writeEndObject();
        });
    }

    /** The layout may already be newer than the schema that is wanted. */
    static Schema schema(Tables tables, TableId table, int schemaId, TableLayout layout) {
        if (layout.definition().getCurrentSchemaId() == schemaId) {
            return layout.schema();
        }
        List<DefinitionPart> parts = tables.parts(table, DefinitionPart.Kind.SCHEMA, List.of(schemaId));
        return SchemaParser.fromJson(parts.getFirst().getJson());
    }

    private static void writeTotals(Head head, JsonGenerator json) throws IOException {
        Totals totals = head.getTotals();
        json.writeNumberField("snapshot-id", head.getSnapshotId());
        json.writeNumberField("total-records", totals.getRecords());
        json.writeNumberField("total-files-size", totals.getSizeBytes());
        json.writeNumberField("total-data-files", totals.getDataFiles());
        json.writeNumberField("total-delete-files", totals.getDeleteFiles());
    }

    private static void writeColumn(ColumnStatistics column, Schema schema, long dataFiles, JsonGenerator json)
            throws IOException {
        Type type = schema.findType(column.getFieldId());
        json.writeStartObject();
        json.writeNumberField("field-id", column.getFieldId());
        json.writeStringField("name", schema.findColumnName(column.getFieldId()));
        // A count that some files did not give would be too low.
        if (column.getCountedFiles() == dataFiles && !isNestedFloat(column.getFieldId(), schema)) {
            json.writeNumberField("null-count", column.getNullCount());
        }
        // Iceberg's Java writer joins a file's UUID bounds as signed, and the sums cannot tell which writer made one.
        boolean isOrdered = type.typeId() != Type.TypeID.UUID;
        if (column.hasLower() && isOrdered) {
            TypedValues.writeBound("lower-bound", type, column.getLower(), json);
        }
        if (column.hasUpper() && isOrdered) {
            TypedValues.writeBound("upper-bound", type, column.getUpper(), json);
        }
        json.writeEndObject();
    }

    /** Iceberg's Java writer does not count such a value as null where the struct around it is null. */
    private static boolean isNestedFloat(int fieldId, Schema schema) {
        Type.TypeID type = schema.findType(fieldId).typeId();
        return (type == Type.TypeID.FLOAT || type == Type.TypeID.DOUBLE)
                && schema.asStruct().field(fieldId) == null;
    }

    private Tables tables() {
        return backend.catalog().tables();
    }
}
