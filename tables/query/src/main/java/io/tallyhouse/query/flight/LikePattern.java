package io.tallyhouse.query.flight;

import io.tallyhouse.model.Failure;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** SQL's {@code LIKE}, with a backslash as the escape. Each {@code %} settles for good, so no pattern is slow. */
final class LikePattern {
    private static final int MAX_CHARS = 1024;
    private static final Pattern TOKEN = Pattern.compile("\\\\(.)|.", Pattern.DOTALL);

    private final Pattern regex;

    LikePattern(String like) {
        if (like.length() > MAX_CHARS) {
            throw Failure.INVALID.because("a pattern has at most " + MAX_CHARS + " characters");
        }
        String parts = TOKEN.matcher(like)
                .results()
                .map(token -> switch (token.group()) {
                    case "%" -> ")(?>.*?";
                    case "_" -> ".";
                    default -> Pattern.quote(Objects.requireNonNullElse(token.group(1), token.group()));
                })
                .collect(Collectors.joining());
        regex = Pattern.compile("(?>" + parts + "\\z)", Pattern.DOTALL);
    }

    boolean matches(String name) {
        return regex.matcher(name).matches();
    }
}
