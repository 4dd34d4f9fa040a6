package io.tallyhouse.iceberg.compat;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Type.TypeID;

/** PyIceberg makes a partition of each zero, and then fills both with all the rows that equal zero. */
final class DoubledZeros {
    private DoubledZeros() {}

    /** A delete's rewrite is no append. It takes one file at a time, so it may rightly write to both partitions. */
    static void refuse(List<SnapshotDraft> drafts, TableLayout layout) {
        drafts.stream()
                .filter(draft -> draft.getOperation() == Operation.APPEND)
                .forEach(append -> refuseTwins(append.getAddList(), layout));
    }

    private static void refuseTwins(List<FileEntry> added, TableLayout layout) {
        Map<List<Object>, FileEntry> firstFiles = new HashMap<>();
        for (FileEntry file : added) {
            PartitionSpec spec = layout.spec(file.getSpecId());
            if (!hasFloats(spec)) {
                continue;
            }
            FileEntry first = firstFiles.computeIfAbsent(withUnsignedZeros(spec, file), _ -> file);
            if (!first.getPartition().equals(file.getPartition())) {
                throw Failure.UNSUPPORTED.because(
                        "PyIceberg writes rows twice if a partition column has both 0.0 and -0.0: add 0.0 to that column"
                                + " first, which makes each -0.0 a 0.0, or append the two separately");
            }
        }
    }

    private static boolean hasFloats(PartitionSpec spec) {
        return spec.partitionType().fields().stream()
                .map(field -> field.type().typeId())
                .anyMatch(type -> type == TypeID.FLOAT || type == TypeID.DOUBLE);
    }

    private static List<Object> withUnsignedZeros(PartitionSpec spec, FileEntry file) {
        StructLike partition = Partitions.values(spec, file.getPartition());
        List<Object> values = new ArrayList<>(List.of(spec.specId()));
        for (int position = 0; position < partition.size(); position++) {
            Object value = partition.get(position, Object.class);
            values.add(
                    value instanceof Float || value instanceof Double
                            ? (Object) (((Number) value).doubleValue() + 0.0)
                            : value);
        }
        return values;
    }
}
