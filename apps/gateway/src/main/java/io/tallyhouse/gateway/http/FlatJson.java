package io.tallyhouse.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.io.NumberInput;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A JSON text, indexed in two arrays with no object for any value. A <i>node</i> is a position in them. A container's
 * children follow it, and each field of an object is a node for its name and then one for its value.
 */
@SuppressWarnings("EnumOrdinal") // A byte for each node, where a reference would take eight.
public final class FlatJson {
    public static final int ROOT = 0;
    /** No node. */
    public static final int ABSENT = -1;

    public enum Kind {
        OBJECT,
        ARRAY,
        /** A string of ASCII characters with no escape, which stays where it is in the text. */
        PLAIN_TEXT,
        OTHER_TEXT,
        /** A whole number that fits a long. */
        INTEGER,
        LARGE_INTEGER,
        /** A number with a point or an exponent. */
        FRACTION,
        TRUE,
        FALSE,
        NULL
    }

    private static final Kind[] KINDS = Kind.values();
    private static final int USUAL_BYTES_PER_NODE = 5;
    private static final int MOST_FIRST_NODES = 1 << 16;

    private final byte[] text;
    private final List<String> otherTexts = new ArrayList<>();
    private byte[] kinds;
    /** A number, a position in {@link #otherTexts}, or two ints: a start and a length, or a container's end and size. */
    private long[] values;

    private int nodes;

    FlatJson(byte[] text) {
        this.text = text;
        int capacity = Math.min(text.length / USUAL_BYTES_PER_NODE + 2, MOST_FIRST_NODES);
        kinds = new byte[capacity];
        values = new long[capacity];
    }

    /** Takes and refuses what {@link Json#parse} does, in the same words. A blank text counts as null. */
    public static FlatJson parse(byte[] text, String what) {
        FlatJson usual = JsonScanner.scanIfUsual(text);
        return usual != null ? usual : JsonScanner.scanSound(Json.respell(text, what));
    }

    public Kind kind(int node) {
        return KINDS[kinds[node]];
    }

    public boolean is(int node, Kind kind) {
        return node != ABSENT && kinds[node] == kind.ordinal();
    }

    public boolean isText(int node) {
        return is(node, Kind.PLAIN_TEXT) || is(node, Kind.OTHER_TEXT);
    }

    public boolean isContainer(int node) {
        return is(node, Kind.OBJECT) || is(node, Kind.ARRAY);
    }

    /** A whole number, zero or above. */
    public boolean isCount(int node) {
        return is(node, Kind.INTEGER) && values[node] >= 0;
    }

    public boolean isId(int node) {
        return isCount(node) && values[node] <= Integer.MAX_VALUE;
    }

    public long integer(int node) {
        return values[node];
    }

    /** An array's items, an object's fields, or a plain text's characters. */
    public int size(int node) {
        return (int) values[node];
    }

    /** The node after this one and its children. */
    public int next(int node) {
        return isContainer(node) ? start(node) : node + 1;
    }

    /** An array's items, or the names of an object's fields. */
    public int[] children(int container) {
        int[] children = new int[size(container)];
        int skipped = is(container, Kind.OBJECT) ? 1 : 0;
        for (int index = 0, node = container + 1; index < children.length; index++, node = next(node + skipped)) {
            children[index] = node;
        }
        return children;
    }

    /** The value of an object's field, or {@link #ABSENT}. */
    public int field(int object, String name) {
        for (int node = object + 1, end = next(object); node < end; node = next(node + 1)) {
            if (textEquals(node, name)) {
                return node + 1;
            }
        }
        return ABSENT;
    }

    public boolean textEquals(int node, String other) {
        if (!is(node, Kind.PLAIN_TEXT)) {
            return text(node).equals(other);
        }
        if (size(node) != other.length()) {
            return false;
        }
        for (int index = 0, start = start(node); index < other.length(); index++) {
            if (text[start + index] != other.charAt(index)) {
                return false;
            }
        }
        return true;
    }

    public boolean areSameText(int left, int right) {
        boolean arePlain = is(left, Kind.PLAIN_TEXT) && is(right, Kind.PLAIN_TEXT);
        return (!arePlain || size(left) == size(right)) && compareTexts(left, right) == 0;
    }

    /** As strings compare. */
    public int compareTexts(int left, int right) {
        return is(left, Kind.PLAIN_TEXT) && is(right, Kind.PLAIN_TEXT)
                ? Arrays.compare(
                        text, start(left), start(left) + size(left), text, start(right), start(right) + size(right))
                : text(left).compareTo(text(right));
    }

    /** As {@link JsonNode#asText}. */
    public String text(int node) {
        return switch (kind(node)) {
            case PLAIN_TEXT -> spelling(node);
            case OTHER_TEXT -> otherTexts.get((int) values[node]);
            case OBJECT, ARRAY -> "";
            default -> tree(node).asText();
        };
    }

    /** The whole text, which the caller must not change. A plain text's characters lie in it from {@link #start} on. */
    public byte[] bytes() {
        return text;
    }

    public int start(int node) {
        return (int) (values[node] >>> Integer.SIZE);
    }

    /** The node as Jackson would have read it. */
    public JsonNode tree(int node) {
        JsonNodeFactory factory = JsonNodeFactory.instance;
        long value = values[node];
        return switch (kind(node)) {
            case PLAIN_TEXT, OTHER_TEXT -> factory.textNode(text(node));
            case INTEGER -> value == (int) value ? factory.numberNode((int) value) : factory.numberNode(value);
            case LARGE_INTEGER -> factory.numberNode(new BigInteger(spelling(node)));
            case FRACTION -> factory.numberNode(NumberInput.parseDouble(spelling(node), true));
            case TRUE, FALSE -> factory.booleanNode(is(node, Kind.TRUE));
            case NULL -> factory.nullNode();
            case ARRAY ->
                factory.arrayNode()
                        .addAll(Arrays.stream(children(node))
                                .mapToObj(this::tree)
                                .toList());
            case OBJECT -> {
                var object = factory.objectNode();
                Arrays.stream(children(node)).forEach(name -> object.set(text(name), tree(name + 1)));
                yield object;
            }
        };
    }

    /** Returns the new node. */
    int add(Kind kind, long value) {
        if (nodes == kinds.length) {
            kinds = Arrays.copyOf(kinds, 2 * nodes);
            values = Arrays.copyOf(values, 2 * nodes);
        }
        kinds[nodes] = (byte) kind.ordinal();
        values[nodes] = value;
        return nodes++;
    }

    void addSpelt(Kind kind, int start, int end) {
        add(kind, (long) start << Integer.SIZE | (end - start));
    }

    void addText(String other) {
        add(Kind.OTHER_TEXT, otherTexts.size());
        otherTexts.add(other);
    }

    /** Once all of its children have been added. */
    void close(int container, int size) {
        values[container] = (long) nodes << Integer.SIZE | size;
    }

    int nodes() {
        return nodes;
    }

    private String spelling(int node) {
        return new String(text, start(node), size(node), ISO_8859_1);
    }
}
