package io.tallyhouse.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.List;

/** The tokens that make a caller the operator. They come from the node's own files, so they work without a quorum. */
public final class OperatorTokens {
    private volatile List<String> tokens = List.of();

    public OperatorTokens(List<String> tokens) {
        replace(tokens);
    }

    /** Says whether they differ from those before. */
    public boolean replace(List<String> next) {
        if (next.isEmpty() || next.stream().anyMatch(String::isBlank)) {
            throw new IllegalArgumentException("the admin token is empty");
        }
        boolean changed = !next.equals(tokens);
        tokens = List.copyOf(next);
        return changed;
    }

    boolean include(String shown) {
        return tokens.stream().anyMatch(token -> MessageDigest.isEqual(shown.getBytes(UTF_8), token.getBytes(UTF_8)));
    }
}
