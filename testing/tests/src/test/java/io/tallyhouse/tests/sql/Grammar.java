package io.tallyhouse.tests.sql;

import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Draws a text by replacing each symbol in angle brackets with one of its choices.
 *
 * @param choices by symbol, and by the depth that is left
 */
record Grammar(Random random, BiFunction<String, Integer, List<String>> choices) {
    private static final Pattern SYMBOL = Pattern.compile("<(\\w+)>");

    String expand(String symbol, int depth) {
        List<String> all = choices.apply(symbol, depth);
        return SYMBOL.matcher(all.get(random.nextInt(all.size())))
                .replaceAll(inner -> Matcher.quoteReplacement(expand(inner.group(1), depth - 1)));
    }
}
