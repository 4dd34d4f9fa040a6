package io.tallyhouse.gateway.auth;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import org.jspecify.annotations.Nullable;

/** Decides who is calling, for any port that takes bearer tokens. None of its methods blocks. */
public record Guard(Tokens tokens, OperatorTokens operatorTokens) {
    private static final String BEARER = "Bearer ";

    /** @param authorization the whole header, scheme included */
    public SignedIn identify(@Nullable String authorization) {
        SignedIn caller = tokens.verify(bearer(authorization)).orElseThrow(Guard::badToken);
        // A token known to be revoked must not go on using up its tenant's limits.
        caller.permit().screen();
        return caller;
    }

    public void requireOperator(@Nullable String authorization) {
        String token = bearer(authorization);
        if (!operatorTokens.include(token)) {
            throw tokens.verify(token).isPresent()
                    ? Failure.FORBIDDEN.because("this route needs the operator's token")
                    : badToken();
        }
    }

    private static String bearer(@Nullable String authorization) {
        if (authorization == null || !authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
            throw Failure.UNAUTHENTICATED.because("the request needs an 'Authorization: Bearer' token");
        }
        return authorization.substring(BEARER.length());
    }

    private static RequestException badToken() {
        return Failure.UNAUTHENTICATED.because("the token is not valid here, or has expired");
    }
}
