package io.tallyhouse.data.columns;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/** Carries field ids between the Parquet library's form of a schema and ours. */
final class ParquetColumns {
    private final Map<Integer, Integer> idsByNode = new HashMap<>();
    private int node;

    private ParquetColumns() {}

    static MessageType withIds(MessageType file, UnaryOperator<StoredColumn> identify) {
        List<StoredColumn.Node> nodes = new ArrayList<>();
        flatten(file, nodes);
        ParquetColumns columns = new ParquetColumns();
        columns.collect(identify.apply(StoredColumn.of(nodes)));
        return new MessageType(file.getName(), columns.numbered(file.getFields()));
    }

    private static void flatten(Type type, List<StoredColumn.Node> nodes) {
        List<Type> children =
                type.isPrimitive() ? List.of() : type.asGroupType().getFields();
        nodes.add(new StoredColumn.Node(
                type.getName(),
                type.getId() == null ? null : type.getId().intValue(),
                "",
                Objects.toString(type.getLogicalTypeAnnotation(), ""),
                type.isRepetition(Type.Repetition.REPEATED),
                children.size()));
        children.forEach(child -> flatten(child, nodes));
    }

    /** A bare repeated field is both a list and its element, and takes the list's id. */
    private void collect(StoredColumn column) {
        if (column.id() != null) {
            idsByNode.putIfAbsent(column.node(), column.id());
        }
        column.children().forEach(this::collect);
    }

    private List<Type> numbered(List<Type> fields) {
        List<Type> numbered = new ArrayList<>();
        for (Type field : fields) {
            Integer id = idsByNode.get(++node);
            Type whole = field.isPrimitive()
                    ? field
                    : field.asGroupType()
                            .withNewFields(numbered(field.asGroupType().getFields()));
            numbered.add(id == null ? whole : whole.withId(id));
        }
        return numbered;
    }
}
