package io.tallyhouse.data.parquet;

import io.tallyhouse.data.pages.BoundedUnpacker;
import io.tallyhouse.data.parquet.ColumnFit.Leaf;
import io.tallyhouse.data.thrift.ThriftStruct;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/**
 * Checks a file that has no nested column where its values lie, column by column, and makes no row. It refuses nothing: a
 * file that is large, unusual or untrue is left to the decoder. See journal/design/small-file-check.md.
 */
record FlatAudit(List<Column> columns) {
    /** This keeps a check to about a millisecond, and every row under a decoder's limit. */
    private static final long MAX_WORK_BYTES = 3 << 20;

    private static final int MAX_DECIMAL_BYTES = 16;

    /** @param isRequired in the table */
    record Column(int fieldId, PlainValues plain, boolean hasLevels, boolean isRequired) {}

    /** Empty unless the file's columns are all at the top, as are the table's that they stand for. */
    static Optional<FlatAudit> of(List<SchemaElement> nodes, List<Leaf> leaves, Schema schema) {
        boolean isFlat = nodes.getFirst().num_children == nodes.size() - 1 && leaves.size() == nodes.size() - 1;
        if (!isFlat || !leaves.stream().allMatch(leaf -> isPlain(nodes.get(leaf.position() + 1), leaf))) {
            return Optional.empty();
        }
        List<Column> columns = leaves.stream()
                .map(leaf -> column(nodes.get(leaf.position() + 1), leaf, schema))
                .toList();
        boolean lacksOnlyNullable = columns.stream().filter(Column::isRequired).count()
                        == schema.columns().stream()
                                .filter(NestedField::isRequired)
                                .count()
                && schema.columns().stream().allMatch(field -> field.initialDefault() == null);
        return lacksOnlyNullable ? Optional.of(new FlatAudit(columns)) : Optional.empty();
    }

    /** What the floats measure, by field id, if every value is sound and all that the file says of them is true. */
    Optional<Map<Integer, FloatColumn>> run(PostedFooter footer) {
        BoundedUnpacker budget = new BoundedUnpacker(MAX_WORK_BYTES);
        ChunkIndexes indexes = new ChunkIndexes(footer, bytes -> budget.spend(Math.max(0, bytes)));
        Map<Integer, FloatColumn> floats = new HashMap<>();
        try {
            for (ThriftStruct group : footer.groups()) {
                for (int position = 0; position < columns.size(); position++) {
                    Column column = columns.get(position);
                    FloatColumn measured = column.plain().isFloating()
                            ? floats.computeIfAbsent(column.fieldId(), _ -> new FloatColumn())
                            : null;
                    ChunkClaims claims = new ChunkClaims(PostedFooter.place(group, position), column.plain(), indexes);
                    new FlatChunk(column, new FlatValues(column.plain(), claims, measured), claims, budget)
                            .read(footer, PostedFooter.chunk(group, position), indexes.tape());
                    if (!claims.holds()) {
                        return Optional.empty();
                    }
                }
            }
        } catch (ChunkIndexes.DamagedException | RuntimeException leftToTheDecoder) {
            return Optional.empty();
        }
        return Optional.of(floats);
    }

    private static Column column(SchemaElement stored, Leaf leaf, Schema schema) {
        return new Column(
                leaf.fieldId(),
                new PlainValues(stored, leaf.type()),
                stored.repetition_type == FieldRepetitionType.OPTIONAL,
                schema.findField(leaf.fieldId()).isRequired());
    }

    private static boolean isPlain(SchemaElement stored, Leaf leaf) {
        return stored.field_id == leaf.fieldId()
                && stored.repetition_type != FieldRepetitionType.REPEATED
                && stored.type != Type.INT96
                && !(leaf.type() instanceof Types.DecimalType
                        && (stored.type == Type.BYTE_ARRAY || stored.type_length > MAX_DECIMAL_BYTES));
    }
}
