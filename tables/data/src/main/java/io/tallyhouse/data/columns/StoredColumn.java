package io.tallyhouse.data.columns;

import io.tallyhouse.model.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.ListIterator;
import org.jspecify.annotations.Nullable;

/**
 * A column as a file has it, or at the root all of them.
 *
 * @param type STRUCT, LIST or MAP, or else whatever its reader calls the type
 * @param children a struct's fields, a list's element, or a map's key and value
 * @param node its place among a Parquet footer's nodes
 */
public record StoredColumn(String name, @Nullable Integer id, String type, List<StoredColumn> children, int node) {
    public static final String STRUCT = "STRUCT";
    public static final String LIST = "LIST";
    public static final String MAP = "MAP";

    private static final int MAX_DEPTH = 200;

    /**
     * An entry of a footer's schema, which lists each group before its children.
     *
     * @param kind Parquet's converted type, or empty
     */
    public record Node(String name, @Nullable Integer id, String type, String kind, boolean isRepeated, int children) {}

    public static StoredColumn of(List<Node> footer) {
        ListIterator<Node> nodes = footer.listIterator();
        return new StoredColumn("", null, STRUCT, fields(next(nodes), nodes, 0), 0);
    }

    /** Writers name the parts of lists and maps as they like, and tables name them by their role. */
    String nameOfChild(int position) {
        return switch (type) {
            case LIST -> "element";
            case MAP -> position == 0 ? "key" : "value";
            default -> children.get(position).name;
        };
    }

    private static List<StoredColumn> fields(Node group, ListIterator<Node> nodes, int depth) {
        if (depth > MAX_DEPTH) {
            throw Failure.UNSUPPORTED.because("a file's columns are nested over %d deep".formatted(MAX_DEPTH));
        }
        if (group.children() <= 0) {
            return List.of();
        }
        boolean holdsEntries = group.kind().equals(LIST) || group.kind().startsWith(MAP);
        List<StoredColumn> fields = new ArrayList<>();
        for (int left = group.children(); left > 0; left--) {
            Node node = next(nodes);
            StoredColumn field = read(node, nodes, depth + 1);
            // Parquet's oldest form of a list is a bare repeated field.
            fields.add(
                    node.isRepeated() && !holdsEntries
                            ? new StoredColumn(field.name, field.id, LIST, List.of(field), field.node)
                            : field);
        }
        return List.copyOf(fields);
    }

    private static StoredColumn read(Node node, ListIterator<Node> nodes, int depth) {
        int place = nodes.previousIndex();
        List<StoredColumn> children = fields(node, nodes, depth);
        String kind = children.size() == 1 ? node.kind() : "";
        if (kind.equals(LIST)) {
            StoredColumn entry = children.getFirst();
            boolean wrapsElement = entry.children.size() == 1
                    && !entry.name.equals("array")
                    && !entry.name.equals(node.name() + "_tuple");
            return new StoredColumn(node.name(), node.id(), LIST, wrapsElement ? entry.children : children, place);
        }
        if (kind.startsWith(MAP) && children.getFirst().children.size() == 2) {
            return new StoredColumn(node.name(), node.id(), MAP, children.getFirst().children, place);
        }
        return new StoredColumn(node.name(), node.id(), children.isEmpty() ? node.type() : STRUCT, children, place);
    }

    private static Node next(ListIterator<Node> nodes) {
        if (!nodes.hasNext()) {
            throw Failure.UNSUPPORTED.because("a file's footer lists too few columns");
        }
        return nodes.next();
    }
}
