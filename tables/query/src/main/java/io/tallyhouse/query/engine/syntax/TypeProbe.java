package io.tallyhouse.query.engine.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.query.engine.syntax.Meeting.Form;
import io.tallyhouse.query.engine.syntax.Meeting.Operand;
import io.tallyhouse.query.engine.syntax.Meeting.Role;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A copy of a query whose plan tells the types of some operands. Each is packed into a struct, with its number in a comment, so
 * that equal expressions stay equal for GROUP BY. A compared operand is also hashed, so that any two types can meet.
 */
final class TypeProbe {
    /** @param target the type that DuckDB casts it to, which is its own if there is no cast */
    record Typed(ValueType type, ValueType target) {}

    private static final String FIELD = "tallyhouse_mark";
    private static final Pattern MARK = Pattern.compile("struct_pack\\(/\\*(\\d{1,9})");

    private final Respelling text;

    /** By an operand's number. One with COLUMNS has several types. */
    private final List<List<Typed>> types = new ArrayList<>();

    private final IdentityHashMap<Meeting, Integer> firstNumbers = new IdentityHashMap<>();
    private final Set<Integer> recursions = new HashSet<>();

    TypeProbe(Respelling text) {
        this.text = text;
    }

    /** @param isApart whether it must differ from its copies, so that the plan has each */
    void mark(Meeting meeting, boolean isApart) {
        firstNumbers.put(meeting, types.size());
        if (meeting.form() == Form.RECURSION) {
            recursions.add(types.size());
        }
        boolean isCompared =
                List.of(Form.COMPARISON, Form.NULLIF, Form.SUBQUERY).contains(meeting.form());
        List<UnaryOperator<String>> forms = new ArrayList<>();
        for (Operand operand : meeting.operands()) {
            int number = types.size();
            types.add(new ArrayList<>());
            if (operand.isLiteral()) {
                ValueType type = ValueType.ofLiteral(operand.node());
                types.getLast().add(new Typed(type, type));
                forms.add(value -> isCompared && type.kind() == ValueType.Kind.BOOLEAN ? "hash" + value : value);
            } else {
                forms.add(value -> marked(packed(value, number, isApart), isCompared, operand.role()));
            }
        }
        meeting.respell(forms, text);
    }

    private static String packed(String value, int number, boolean isApart) {
        return "struct_pack(/*%d*/ %s := %s%s)".formatted(number, FIELD, value, isApart ? ", apart := " + number : "");
    }

    private static String marked(String packed, boolean isCompared, Role role) {
        return !isCompared
                ? "struct_extract(%s, '%s')".formatted(packed, FIELD)
                : (role == Role.LIST ? "[hash(%s)]" : "hash(%s)").formatted(packed);
    }

    String query() {
        String query = text.text();
        return UnusualSpaces.shield(query) + query;
    }

    void read(JsonNode plan) {
        read(plan, query().getBytes(UTF_8));
    }

    boolean hasTypes(Meeting meeting) {
        return typesOf(meeting).stream().noneMatch(List::isEmpty);
    }

    /** For each operand. That of a recursion has the types of all its columns. */
    List<List<Typed>> typesOf(Meeting meeting) {
        int first = firstNumbers.getOrDefault(meeting, 0);
        return types.subList(first, first + meeting.operands().size());
    }

    private void read(JsonNode node, byte[] query) {
        JsonNode columns = node.path("expressions");
        Optional<Integer> recursion = numberOf(withoutCast(columns.path(0)).at("/children/0"), query);
        if (recursion.isPresent() && recursions.contains(recursion.get())) {
            // A WITH query that is read twice can be planned twice.
            List<Typed> found = types.get(recursion.get());
            found.clear();
            columns.forEach(column -> found.add(new Typed(ValueType.of(withoutCast(column)), ValueType.of(column))));
        }
        numberOf(node, query).filter(number -> !recursions.contains(number)).ifPresent(number -> {
            ValueType type = new ValueType(firstField(node).path("second"));
            types.get(number).add(new Typed(type, type));
        });
        node.forEach(part -> read(part, query));
    }

    private static JsonNode firstField(JsonNode planned) {
        return ValueType.of(planned).json().at("/type_info/child_types/0");
    }

    private static JsonNode withoutCast(JsonNode planned) {
        return SyntaxTree.type(planned).equals("OPERATOR_CAST") ? planned.at("/children/0") : planned;
    }

    private Optional<Integer> numberOf(JsonNode planned, byte[] query) {
        long start = planned.path(Respelling.START).asLong(-1);
        if (start < 0
                || start >= query.length
                || !firstField(planned).path("first").asText().equals(FIELD)) {
            return Optional.empty();
        }
        Matcher mark = MARK.matcher(new String(query, (int) start, (int) Math.min(32, query.length - start), UTF_8));
        return Optional.of(mark)
                .filter(Matcher::lookingAt)
                .map(found -> Integer.valueOf(found.group(1)))
                .filter(number -> number < types.size());
    }
}
