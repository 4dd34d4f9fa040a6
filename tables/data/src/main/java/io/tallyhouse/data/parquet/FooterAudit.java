package io.tallyhouse.data.parquet;

import io.tallyhouse.data.parquet.ColumnFit.Leaf;
import io.tallyhouse.data.thrift.ThriftStruct;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** Holds a file's rows against its statistics, filters and indexes, and measures what a footer leaves out. */
public final class FooterAudit {
    private final PostedFooter footer;
    private final List<SchemaElement> stored;
    private final Schema schema;
    private final ChunkIndexes indexes;
    private final Iterator<ThriftStruct> groups;
    private final Map<Integer, FloatColumn> floats = new HashMap<>();
    private final Map<Integer, ChunkAudit> chunks = new HashMap<>();
    private long rowsInGroup;
    private long row;
    private boolean holds = true;

    /** @param stored the leaves of the file's schema */
    FooterAudit(
            PostedFooter footer, List<SchemaElement> stored, List<Leaf> leaves, Schema schema, LongConsumer memory) {
        this.footer = footer;
        this.schema = schema;
        this.indexes = new ChunkIndexes(footer, memory);
        this.groups = footer.groups().iterator();
        this.stored = stored;
        leaves.stream()
                .filter(leaf -> leaf.type() instanceof Types.FloatType || leaf.type() instanceof Types.DoubleType)
                .forEach(leaf -> floats.put(leaf.fieldId(), new FloatColumn()));
    }

    /** Takes the file's next row, in the table's schema. */
    public void add(StructLike values) {
        if (holds && row == rowsInGroup) {
            begin(groups.next());
        }
        if (!holds) {
            return;
        }
        visitFields(values, schema.columns(), false);
        if (++row == rowsInGroup) {
            holds = chunks.values().stream().allMatch(ChunkAudit::holds);
            chunks.clear();
            indexes.release();
        }
    }

    /** Whether the statistics are true of the rows. */
    public boolean holds() {
        return holds;
    }

    /** By field id. */
    Map<Integer, FloatColumn> floats() {
        return floats;
    }

    private void begin(ThriftStruct group) {
        rowsInGroup = PostedFooter.rowsIn(group);
        row = 0;
        try {
            for (int position = 0; position < footer.leafCount(); position++) {
                SchemaElement leaf = stored.get(position);
                NestedField field = schema.findField(leaf.field_id);
                if (field != null) {
                    PlainValues plain = new PlainValues(leaf, field.type());
                    chunks.put(field.fieldId(), new ChunkAudit(PostedFooter.place(group, position), plain, indexes));
                }
            }
        } catch (ChunkIndexes.DamagedException damagedIndex) {
            holds = false;
        }
    }

    private void visitFields(@Nullable StructLike struct, List<NestedField> fields, boolean lacksList) {
        for (int position = 0; position < fields.size(); position++) {
            visit(struct == null ? null : struct.get(position, Object.class), fields.get(position), lacksList);
        }
    }

    private void visit(@Nullable Object value, NestedField field, boolean lacksList) {
        switch (field.type()) {
            case Types.StructType struct -> visitFields((StructLike) value, struct.fields(), lacksList);
            case Types.ListType list ->
                visitAll(
                        value == null ? List.of() : (Collection<?>) value,
                        list.fields().getFirst());
            case Types.MapType map -> {
                Map<?, ?> entries = value == null ? Map.of() : (Map<?, ?>) value;
                visitAll(entries.keySet(), map.fields().getFirst());
                visitAll(entries.values(), map.fields().getLast());
            }
            default -> {
                ChunkAudit chunk = chunks.get(field.fieldId());
                if (chunk != null) {
                    chunk.add(row, value, lacksList);
                }
                FloatColumn column = floats.get(field.fieldId());
                if (column != null && value instanceof Number number) {
                    column.add(number.doubleValue(), 1);
                }
            }
        }
    }

    private void visitAll(Collection<?> values, NestedField field) {
        if (values.isEmpty()) {
            visit(null, field, true);
        }
        values.forEach(value -> visit(value, field, false));
    }
}
