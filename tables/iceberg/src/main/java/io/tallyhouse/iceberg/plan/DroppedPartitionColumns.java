package io.tallyhouse.iceberg.plan;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.TableLayout;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.rest.requests.PlanTableScanRequest;

/**
 * A plan must give null for the partition value of a dropped column, since a client parses it by the present schema. Java's
 * readers take an identity partition's value for the column's own, and would read null in every row.
 */
final class DroppedPartitionColumns {
    private DroppedPartitionColumns() {}

    /** @param schemas those that the request's names may be from */
    static void refuseIfSelected(PlanTableScanRequest request, List<Schema> schemas, TableLayout layout) {
        Set<String> selected = new HashSet<>(Objects.requireNonNullElse(request.select(), List.of()));
        for (PartitionSpec spec : layout.specs().values()) {
            for (PartitionField field : spec.fields()) {
                if (field.transform().isIdentity() && layout.schema().findField(field.sourceId()) == null) {
                    // A name that another column has now can mean the dropped one only in a scan of a chosen snapshot.
                    Stream<String> former = Stream.concat(
                            names(field, Stream.concat(schemas.stream(), Stream.of(spec.schema())))
                                    .filter(name -> layout.schema().findField(name) == null),
                            names(field, request.snapshotId() == null ? Stream.empty() : schemas.stream()));
                    former.filter(selected::contains).findAny().ifPresent(DroppedPartitionColumns::refuse);
                }
            }
        }
    }

    private static Stream<String> names(PartitionField field, Stream<Schema> schemas) {
        return schemas.map(schema -> schema.findColumnName(field.sourceId())).filter(Objects::nonNull);
    }

    private static void refuse(String name) {
        throw Failure.UNSUPPORTED.because(
                "a plan cannot give the values of the dropped partition column " + name + ": read the manifests");
    }
}
