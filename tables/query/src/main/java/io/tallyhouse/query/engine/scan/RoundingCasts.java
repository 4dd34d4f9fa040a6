package io.tallyhouse.query.engine.scan;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import io.tallyhouse.query.engine.syntax.Meetings;
import io.tallyhouse.query.engine.syntax.OutputOrders;
import io.tallyhouse.query.engine.syntax.PlainColumns;
import io.tallyhouse.query.engine.syntax.SharedTypes;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Takes out the casts with which DuckDB would round a statement's values unasked. One that cannot have any is not planned. */
final class RoundingCasts {
    private final UnaryOperator<String> duckDb;
    private final Function<String, Optional<JsonNode>> plans;
    private final BooleanSupplier readsJson;
    private final Predicate<String> isNeverText;

    /** Absent once there is a second, as for a view, whose columns are no table's. */
    private Optional<JsonNode> onlyTree = Optional.empty();

    private int trees;
    private boolean makesJson;
    private boolean isSuspect;
    private boolean isSuspectWithJson;
    private boolean ordersItsOutput;

    /** @param plans gives a query's plan as it is bound */
    RoundingCasts(
            UnaryOperator<String> duckDb,
            Function<String, Optional<JsonNode>> plans,
            BooleanSupplier readsJson,
            Predicate<String> isNeverText) {
        this.isNeverText = isNeverText;
        this.duckDb = duckDb;
        this.plans = plans;
        this.readsJson = readsJson;
    }

    void notice(JsonNode tree) {
        onlyTree = Optional.of(tree).filter(_ -> trees == 0);
        trees++;
        makesJson = makesJson
                || Stream.of("function_name", "type_name", "syntax_type")
                        .flatMap(field -> tree.findValuesAsText(field).stream())
                        .anyMatch(name -> Ascii.toLowerCase(name).contains("json") || name.equals("SINGLE_ARROW"));
        isSuspect = isSuspect || Meetings.areSuspect(tree, false);
        isSuspectWithJson = isSuspect || isSuspectWithJson || Meetings.areSuspect(tree, true);
        ordersItsOutput = ordersItsOutput || OutputOrders.areSuspect(tree);
    }

    String mended(String query) {
        boolean hasJson = makesJson || readsJson.getAsBoolean();
        String mended = (hasJson ? isSuspectWithJson : isSuspect)
                        && onlyTree.filter(tree -> PlainColumns.settleAll(tree, hasJson, isNeverText))
                                .isEmpty()
                ? new Meetings(SharedTypes.withDescribedMended(query, this::mended), hasJson, duckDb).respelled(plans)
                : query;
        return hasJson && ordersItsOutput ? new OutputOrders(plans).mended(mended) : mended;
    }
}
