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
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.jspecify.annotations.Nullable;

/** What a Parquet footer proves of each column's values and nulls. It proves nothing until all its row groups are read. */
public final class FooterMetrics {
    /** Iceberg's writers measure this many columns by default. */
    private static final int USUAL_COLUMNS = 100;

    private static final Comparator<Identified> BY_ID = Comparator.comparingInt(Identified::id);

    private record Identified(
            int id, boolean isRepeated, @Nullable ShownColumn shown) {}

    private final Elements nodes;
    private final int[] leaves;
    private final @Nullable ShownColumn[] byNode;
    private boolean isWhole;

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
        int node = leaves[leaf];
        ShownColumn known = byNode[node];
        ShownColumn column = known == null ? new ShownColumn(nodes.struct(node)) : known;
        byNode[node] = column;
        column.add(details == null ? 1 : details.number(ColumnMetaData._Fields.NUM_VALUES), statistics);
    }

    void endRowGroups() {
        isWhole = true;
    }

    /**
     * In the form of a table's statistics, by the field ids in this tree of the footer's columns. Numbers take eight bytes.
     * Columns in lists and maps are left out.
     */
    public Map<Integer, ColumnMetrics> byId(StoredColumn root) {
        Map<Integer, ColumnMetrics> byId = new HashMap<>();
        for (Identified column : inOrderOfIds(root)) {
            ShownColumn shown = column.shown();
            if (!column.isRepeated()) {
                byId.put(
                        column.id(), shown == null ? ColumnMetrics.getDefaultInstance() : shown.toMetrics(column.id()));
            }
        }
        return byId;
    }

    Set<Integer> repeatedIds(StoredColumn root) {
        return inOrderOfIds(root).stream()
                .filter(Identified::isRepeated)
                .map(Identified::id)
                .collect(Collectors.toSet());
    }

    /** For each of the first columns, the digest of what a usual writer states. */
    void digest(StoredColumn root, IntConsumer digested) {
        ColumnDigests digests = new ColumnDigests();
        List<Identified> columns = inOrderOfIds(root);
        for (int position = 0, left = USUAL_COLUMNS; position < columns.size() && left > 0; position++) {
            Identified column = columns.get(position);
            ShownColumn shown = column.shown();
            // Of columns that share an id, the last counts.
            boolean counts =
                    position + 1 == columns.size() || columns.get(position + 1).id() != column.id();
            if (counts && (shown != null || column.isRepeated())) {
                digested.accept(shown == null ? digests.ofUnfiltered(column.id()) : shown.digest(column.id(), digests));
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
                columns.add(
                        new Identified(column.id(), isRepeated, isRepeated || !isWhole ? null : byNode[column.node()]));
            }
        }
    }
}
