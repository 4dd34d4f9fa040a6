package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import io.tallyhouse.query.engine.syntax.TypeProbe.Typed;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Keeps DuckDB from rounding one query's values to their neighbours' types. A probe tells each operand's own type, and the
 * operands that need it are then respelled. See journal/bugs/text-rounded-to-the-number-beside-it.md.
 */
public final class Meetings {
    private final SqlTokens query;
    private final JsonNode tree;
    private final List<String> tables;

    /** Such as {@code "(a = 1)"}. Keeping them takes a question to DuckDB for each. */
    private final boolean readsMadeUpNames;

    private final UnaryOperator<String> duckDb;

    /** Inner ones come first. */
    private final List<JsonNode> nodes = new ArrayList<>();

    private final IdentityHashMap<JsonNode, List<Meeting>> meetings = new IdentityHashMap<>();
    private final IdentityHashMap<JsonNode, JsonNode> selects = new IdentityHashMap<>();

    /** The tree repeats parts such as the operand of a CASE. */
    private final Set<Meeting> found = new HashSet<>();

    /** @param duckDb gives the value of a query */
    public Meetings(String query, boolean hasJson, UnaryOperator<String> duckDb) {
        this.query = SqlTokens.of(query);
        this.tree = References.parseTree(query, duckDb.apply(References.treeOf(query)));
        this.tables = GroupSpellings.tablesIn(tree);
        this.readsMadeUpNames = tree.findValues("column_names").stream()
                .anyMatch(names -> names.toString().contains("("));
        this.duckDb = duckDb;
        find(tree, tree, hasJson);
    }

    /** False if the query is right whatever types its values have. */
    public static boolean areSuspect(JsonNode tree, boolean hasJson) {
        return Iterables.any(
                Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(tree),
                node -> node.has("using_columns")
                        || node.path("ref_type").asText().equals("NATURAL")
                        || (SyntaxTree.function(node).equals("nullif")
                                && node.path("arguments").size() == 1)
                        || Meeting.at(node).stream().anyMatch(meeting -> meeting.isSuspect(hasJson)));
    }

    /** @param plans gives a query's plan as it is bound */
    public String respelled(Function<String, Optional<JsonNode>> plans) {
        TypeProbe probe = probe(_ -> false);
        Optional<JsonNode> plan = plans.apply(probe.query());
        if (plan.isEmpty() && all().anyMatch(Meeting::isSortKey)) {
            // Not every item of a select list can be repeated in ORDER BY.
            meetings.replaceAll(
                    (_, own) -> own.stream().filter(each -> !each.isSortKey()).toList());
            return respelled(plans);
        }
        if (plan.isEmpty()) {
            plans.apply(query.source()).ifPresent(written -> {
                refuseCasts(
                        written,
                        false,
                        "this comparison of a number or a date with text or JSON; cast both to one type");
                TimeCasts.refuseUnguarded(written);
            });
            return query.source();
        }
        refuseCasts(
                plan.get(),
                true,
                "text or JSON that meets a number, a date or a time in USING, NATURAL or a.nullif(b); join with ON, or cast that value");
        probe.read(plan.get());
        IdentityHashMap<Meeting, List<List<Typed>>> types = new IdentityHashMap<>();
        all().forEach(meeting -> typedCopy(meeting, probe).ifPresent(copy -> types.put(meeting, probe.typesOf(copy))));
        if (!all().allMatch(types::containsKey)) {
            // DuckDB can take two spellings for one expression, as when one of them uses an alias.
            TypeProbe apart = probe(meeting -> !types.containsKey(meeting));
            plans.apply(apart.query()).ifPresent(apart::read);
            all().filter(apart::hasTypes).forEach(meeting -> types.putIfAbsent(meeting, apart.typesOf(meeting)));
        }
        return respelled(types);
    }

    private TypeProbe probe(Predicate<Meeting> isApart) {
        Respelling text = new Respelling(query);
        TypeProbe probe = new TypeProbe(text);
        for (JsonNode node : nodes) {
            at(node).forEach(meeting -> probe.mark(meeting, isApart.test(meeting)));
            if (readsMadeUpNames) {
                FaultyForms.keepNames(node, text, duckDb);
            }
        }
        return probe;
    }

    /** A meeting has no types if nothing reads its query. */
    private String respelled(IdentityHashMap<Meeting, List<List<Typed>>> types) {
        Respelling text = new Respelling(query);
        ExactOperands exact = new ExactOperands(text, tree, duckDb);
        for (JsonNode node : nodes) {
            for (Meeting meeting : at(node)) {
                if (meeting.form() == Meeting.Form.CAST) {
                    TimeCasts.respell(meeting, types.getOrDefault(meeting, List.of()), text);
                } else if (types.containsKey(meeting)) {
                    exact.respell(meeting, types.get(meeting));
                }
            }
            GroupSpellings.keepRepeatsEqual(node, text);
            FaultyForms.keepNames(node, text, duckDb);
        }
        String respelled = text.text();
        if (!respelled.equals(query.source())) {
            GroupSpellings.requireSameGroups(tree, respelled, duckDb);
        }
        return respelled;
    }

    private Stream<Meeting> all() {
        return nodes.stream().flatMap(node -> at(node).stream());
    }

    private List<Meeting> at(JsonNode node) {
        return meetings.getOrDefault(node, List.of());
    }

    private void find(JsonNode node, JsonNode outerSelect, boolean hasJson) {
        JsonNode select = node.has("select_list") ? node : outerSelect;
        for (JsonNode part : node) {
            find(part, select, hasJson);
        }
        if (node.has("type")) {
            nodes.add(node);
            selects.put(node, select);
            meetings.put(
                    node,
                    Meeting.at(node).stream()
                            .filter(meeting -> meeting.isSuspect(hasJson) && found.add(meeting))
                            .toList());
        }
    }

    /** A plan has an expression only once if GROUP BY, ORDER BY or another aggregate repeats it. */
    private Optional<Meeting> typedCopy(Meeting meeting, TypeProbe probe) {
        if (probe.hasTypes(meeting)) {
            return Optional.of(meeting);
        }
        List<Meeting> copies = all().filter(other -> other.form() == meeting.form()
                        && probe.hasTypes(other)
                        && GroupSpellings.mayBeSame(meeting.node(), other.node(), tables)
                        && GroupSpellings.mayBeSame(
                                meeting.operands().getFirst().node(),
                                other.operands().getFirst().node(),
                                tables))
                .toList();
        return Stream.concat(copies.stream().filter(other -> isInOneSelect(meeting, other)), copies.stream())
                .findFirst();
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean isInOneSelect(Meeting one, Meeting other) {
        return selects.get(one.node()) == selects.get(other.node());
    }

    /** @param onlyMadeUp whether to pass over the casts that have a place in the text, as those of USING do not */
    private static void refuseCasts(JsonNode plan, boolean onlyMadeUp, String advice) {
        for (JsonNode test : Traverser.<JsonNode>forTree(parent -> parent).depthFirstPreOrder(plan)) {
            if (test.path("type").asText(test.path("comparison").asText()).startsWith("COMPARE_")) {
                for (JsonNode cast : Iterables.concat(test, test.path("children"))) {
                    JsonNode value = cast.at("/children/0");
                    RefusedForms.refuseIf(
                            SyntaxTree.type(cast).equals("OPERATOR_CAST")
                                    && (!onlyMadeUp
                                            || cast.path(Respelling.LENGTH).asInt() == 0)
                                    && !value.has("value")
                                    && ValueType.of(value).isTextual()
                                    && (ValueType.of(value).mayBeRoundedBy(ValueType.of(cast))
                                            || (ValueType.of(value).mayLoseHalfDayIn(ValueType.of(cast))
                                                    && !TextCasts.HALF_DAY.isGuardedIn(test))),
                            advice);
                }
            }
        }
    }
}
