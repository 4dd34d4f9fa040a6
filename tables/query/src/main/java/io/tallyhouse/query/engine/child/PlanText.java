package io.tallyhouse.query.engine.child;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.tallyhouse.query.engine.syntax.Sql;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Brings a plan's JSON within the size that a worker reads. Each field that a query takes from a struct repeats the struct's whole
 * type, so a long list of fields is sent once, and a number stands for it.
 */
public final class PlanText {
    private static final String FIELDS = "child_types";
    private static final String SHARED = "shared_types";
    private static final byte[] START = ("\"" + FIELDS + "\":[").getBytes(UTF_8);
    private static final int WORTH_SHARING_BYTES = 1 << 10;

    private final MemorySegment plan;
    private final ByteArrayOutputStream out = new ByteArrayOutputStream();
    private final List<MemorySegment> shared = new ArrayList<>();
    private long sharedBytes;

    private PlanText(MemorySegment plan) {
        this.plan = plan;
    }

    /** Empty if it is too long even so. */
    static ByteString shortened(MemorySegment plan) {
        return plan.byteSize() <= Sql.MAX_JSON_CHARS
                ? ByteString.copyFrom(plan.asByteBuffer())
                : new PlanText(plan).withSharedTypes();
    }

    /** The whole plan, in which equal lists of fields are one node. Empty if it is too long or too deep. */
    public static Optional<JsonNode> read(String shortened) {
        // No string can hold this text, whose quotes would be escaped there.
        Optional<JsonNode> plan =
                Sql.tryJson(shortened.replace("\"value\":NAN", "\"value\":NaN")).filter(JsonNode::isObject);
        plan.map(root -> ((ObjectNode) root).remove(SHARED)).ifPresent(types -> {
            for (JsonNode type : plan.get().findParents(FIELDS)) {
                if (type.path(FIELDS).isInt()) {
                    ((ObjectNode) type).set(FIELDS, types.get(type.path(FIELDS).asInt()));
                }
            }
        });
        return plan;
    }

    private ByteString withSharedTypes() {
        int matched = 0;
        // The last byte closes the plan.
        for (long at = 0; at < plan.byteSize() - 1; ) {
            byte next = plan.get(JAVA_BYTE, at);
            matched = next == START[matched] ? matched + 1 : next == START[0] ? 1 : 0;
            if (matched == START.length) {
                at += writeFields(plan.asSlice(at));
                matched = 0;
            } else {
                out.write(next);
                at++;
            }
            if (out.size() + sharedBytes > Sql.MAX_JSON_CHARS) {
                return ByteString.EMPTY;
            }
        }
        String separator = ",\"" + SHARED + "\":[";
        for (MemorySegment fields : shared) {
            out.writeBytes(separator.getBytes(UTF_8));
            out.writeBytes(fields.toArray(JAVA_BYTE));
            separator = ",";
        }
        out.writeBytes((shared.isEmpty() ? "}" : "]}").getBytes(UTF_8));
        return ByteString.copyFrom(out.toByteArray());
    }

    /** Takes the list with which the text begins, and returns its length. */
    private long writeFields(MemorySegment text) {
        int index = Iterables.indexOf(shared, known -> begins(text, known));
        MemorySegment fields = index < 0 ? text.asSlice(0, listLength(text)) : shared.get(index);
        if (fields.byteSize() < WORTH_SHARING_BYTES) {
            out.writeBytes(fields.toArray(JAVA_BYTE));
            return fields.byteSize();
        }
        out.writeBytes(Integer.toString(index < 0 ? shared.size() : index).getBytes(UTF_8));
        if (index < 0) {
            shared.add(fields);
            sharedBytes += fields.byteSize();
        }
        return fields.byteSize();
    }

    private static boolean begins(MemorySegment text, MemorySegment start) {
        long difference = text.mismatch(start);
        return difference < 0 || difference == start.byteSize();
    }

    private static long listLength(MemorySegment text) {
        long at = 0;
        int depth = 0;
        boolean isInString = false;
        do {
            switch (text.get(JAVA_BYTE, at++)) {
                case '\\' -> at++;
                case '"' -> isInString = !isInString;
                case '[' -> depth += isInString ? 0 : 1;
                case ']' -> depth -= isInString ? 0 : 1;
                default -> {}
            }
        } while (depth > 0);
        return at;
    }
}
