package io.tallyhouse.data.columns;

import io.tallyhouse.data.thrift.Elements;
import io.tallyhouse.data.thrift.ThriftStruct;
import io.tallyhouse.model.catalog.ColumnMetrics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.jspecify.annotations.Nullable;

/**
 * The values and nulls that a Parquet footer shows each column to have. A row group without statistics adds nothing, so the
 * file may have more.
 */
public final class FooterMetrics {
    /** Iceberg's writers measure this many columns by default. */
    private static final int USUAL_COLUMNS = 100;

    private static final Comparator<Identified> BY_ID = Comparator.comparingInt(Identified::id);

    private record Identified(int id, @Nullable ShownColumn shown) {}

    private final Elements nodes;
    private final int[] leaves;
    private final @Nullable ShownColumn[] byNode;

    FooterMetrics(FooterSchema schema) {
        nodes = schema.nodes();
        byNode = new ShownColumn[nodes.size()];
        int[] found = new int[nodes.size()];
        int count = 0;
        for (int node = 1; node < nodes.size(); node++) {
            if (FooterSchema.isLeaf(nodes.struct(node))) {
                found[count++] = node;
            }
        }
        leaves = Arrays.copyOf(found, count);
    }

    void add(int leaf, ThriftStruct chunk) {
        ThriftStruct details = chunk.struct(ColumnChunk._Fields.META_DATA);
        ThriftStruct statistics = details == null ? null : details.struct(ColumnMetaData._Fields.STATISTICS);
        if (statistics != null) {
            int node = leaves[leaf];
            ShownColumn known = byNode[node];
            ShownColumn column = known == null ? new ShownColumn(nodes.struct(node)) : known;
            byNode[node] = column;
            column.add(statistics);
        }
    }

    /** In the form of a table's statistics, by the field ids in this tree of the footer's columns. */
    Map<Integer, ColumnMetrics> byId(StoredColumn root) {
        Map<Integer, ColumnMetrics> byId = new HashMap<>();
        for (Identified column : inOrderOfIds(root)) {
            ShownColumn shown = column.shown();
            byId.put(column.id(), shown == null ? ColumnMetrics.getDefaultInstance() : shown.toMetrics(column.id()));
        }
        return byId;
    }

    /** For each of the first columns, the digest of what a usual writer states, or of its bare id if nothing is shown. */
    void digest(StoredColumn root, IntConsumer digested) {
        ColumnDigests digests = new ColumnDigests();
        List<Identified> columns = inOrderOfIds(root);
        for (int position = 0, left = USUAL_COLUMNS; position < columns.size() && left > 0; position++) {
            int id = columns.get(position).id();
            ShownColumn shown = columns.get(position).shown();
            // Of columns that share an id, the last counts.
            if (position + 1 == columns.size() || columns.get(position + 1).id() != id) {
                digested.accept(shown == null ? digests.ofBare(id) : shown.digest(id, digests));
                left--;
            }
        }
    }

    /** Most files list them so, and the sort then only passes over them. */
    private List<Identified> inOrderOfIds(StoredColumn root) {
        List<Identified> columns = new ArrayList<>(leaves.length);
        collect(root, false, columns);
        columns.sort(BY_ID);
        return columns;
    }

    /** No filter looks inside a list or a map. */
    private void collect(StoredColumn group, boolean isRepeated, List<Identified> columns) {
        for (StoredColumn column : group.children()) {
            if (!column.children().isEmpty()) {
                collect(column, isRepeated || !column.type().equals(StoredColumn.STRUCT), columns);
            } else if (column.id() != null) {
                columns.add(new Identified(column.id(), isRepeated ? null : byNode[column.node()]));
            }
        }
    }
}
