package io.tallyhouse.query.engine.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import io.tallyhouse.query.engine.syntax.References.Splice;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;

/** The calls of {@code consumed('table')} in a query. Each becomes a constant, by which files can be pruned. */
public final class ConsumedCalls {
    /** @param start the second argument */
    public record Call(Name source, OptionalLong start) {}

    private static final String NAME = "consumed";

    private ConsumedCalls() {}

    public static String replaced(String query, ToLongFunction<Call> offsets) {
        if (!Ascii.toLowerCase(query).contains(NAME)) {
            return query;
        }
        SqlTokens all = SqlTokens.of(query);
        List<Token> tokens = all.rest();
        List<Splice> splices = new ArrayList<>();
        for (int at = 0; at + 2 < tokens.size(); at++) {
            if (tokens.get(at).is(NAME)
                    && tokens.get(at + 1).is("(")
                    && tokens.get(at + 2).kind() == Token.Kind.STRING
                    && !(at > 0 && tokens.get(at - 1).is("."))) {
                SqlTokens call = all.at(tokens.get(at + 1).start());
                long offset = offsets.applyAsLong(read(call.parenthesized()));
                splices.add(
                        new Splice(tokens.get(at).start(), call.offset(), " CAST(%d AS BIGINT) ".formatted(offset)));
            }
        }
        return References.replaced(query, List.of(), _ -> "", splices);
    }

    /** What a node of the syntax tree names, if it is such a call. */
    static Optional<Name> sourceIn(JsonNode node) {
        JsonNode first = node.at("/arguments/0/expression/literal");
        return SyntaxTree.function(node).equals(NAME)
                        && first.path("kind").asText().equals("STRING")
                ? Optional.of(name(first.path("text").asText()))
                : Optional.empty();
    }

    private static Name name(String text) {
        SqlTokens written = SqlTokens.of(text);
        Name source = written.name();
        written.expectEnd();
        return source;
    }

    private static Call read(SqlTokens arguments) {
        Name source = name(arguments.value());
        if (arguments.isEmpty()) {
            return new Call(source, OptionalLong.empty());
        }
        arguments.expect(",");
        Long start = Longs.tryParse(arguments.text());
        if (start == null || start < 0) {
            throw arguments.unexpected("a snapshot's id, or 0");
        }
        return new Call(source, OptionalLong.of(start));
    }
}
