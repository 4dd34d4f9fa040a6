package io.tallyhouse.iceberg.compat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.util.JsonUtil;

/**
 * Copies of a table's partition specs in which some fields have the transform {@code void}. They are shown, and never stored.
 *
 * <p>Spark 4.1 does not test rows against a condition that selects whole partitions in every spec, and Iceberg 1.12 then takes
 * a null to be unequal to, and less than, any constant. One copy has only void fields, so no condition selects its partitions.
 * The copies also hold the files of {@link NullPartitionLists}.
 *
 * <p>Their ids are negative, because a client numbers a new spec after the highest that it sees.
 */
public final class VoidSpecs {
    /** A spec has a copy for each set of its fields. One with more fields than this has only the wholly void copy. */
    static final int MAX_FIELDS = 5;

    private static final int ALL_FIELDS = (1 << MAX_FIELDS) - 1;

    private VoidSpecs() {}

    /** Takes and gives specs as JSON. */
    public static List<String> addedTo(Collection<String> specs) {
        List<String> shown = new ArrayList<>(specs);
        for (String json : specs) {
            ObjectNode spec = JsonUtil.parse(json, ObjectNode.class::cast);
            int fields = spec.required("fields").size();
            IntStream sets = fields > MAX_FIELDS ? IntStream.of(ALL_FIELDS) : IntStream.range(1, 1 << fields);
            sets.forEach(voidFields -> shown.add(copy(spec, voidFields)));
        }
        return shown;
    }

    /** The spec that this one is a copy of, or else itself. */
    public static int originalId(int specId) {
        return specId < -1 ? ~specId >> MAX_FIELDS : specId;
    }

    /**
     * A client that tidies up removes each spec in which it sees no files. If it keeps a copy, the original still has some.
     */
    public static boolean hasCopyInUse(PartitionSpec spec, Set<Integer> unusedIds) {
        int fields = spec.fields().size();
        return fields <= MAX_FIELDS
                && IntStream.range(1, 1 << fields).anyMatch(set -> !unusedIds.contains(id(spec.specId(), set)));
    }

    /** @param voidFields a bit for each, of which at least one is set, since -1 means the last added spec */
    static int id(int originalId, int voidFields) {
        return ~((originalId << MAX_FIELDS) | voidFields);
    }

    private static String copy(ObjectNode spec, int voidFields) {
        ObjectNode copy =
                spec.deepCopy().put("spec-id", id(spec.required("spec-id").asInt(), voidFields));
        JsonNode fields = copy.required("fields");
        for (int position = 0; position < fields.size(); position++) {
            if (position >= MAX_FIELDS || (voidFields >> position & 1) == 1) {
                ((ObjectNode) fields.get(position)).put("transform", "void");
            }
        }
        return copy.toString();
    }
}
