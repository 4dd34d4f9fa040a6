package io.tallyhouse.model;

/** Why a request failed. Every kind but {@link #UNKNOWN} means that this attempt changed nothing. */
public enum Failure {
    INVALID(400, "BadRequestException"),
    UNAUTHENTICATED(401, "NotAuthorizedException"),
    FORBIDDEN(403, "ForbiddenException"),
    NOT_FOUND(404, "NotFoundException"),
    NO_SUCH_TABLE(404, "NoSuchTableException"),
    NO_SUCH_VIEW(404, "NoSuchViewException"),
    NO_SUCH_NAMESPACE(404, "NoSuchNamespaceException"),
    UNSUPPORTED(400, "UnsupportedOperationException"),
    CONFLICT(409, "CommitFailedException"),
    ALREADY_EXISTS(409, "AlreadyExistsException"),
    NOT_EMPTY(409, "NamespaceNotEmptyException"),
    EXPIRED(410, "ExpiredException"),
    TOO_LARGE(413, "TooLargeException"),
    /** Refused for now: a limit, overload or no leader. An earlier unknown outcome stays unknown. */
    UNAVAILABLE(429, "TooManyRequestsException"),
    /** The change may or may not have been applied; only a resend with the same key can tell. */
    UNKNOWN(500, "CommitStateUnknownException");

    private final int httpStatus;
    private final String errorType;

    Failure(int httpStatus, String errorType) {
        this.httpStatus = httpStatus;
        this.errorType = errorType;
    }

    public int httpStatus() {
        return httpStatus;
    }

    /** The {@code type} of an Iceberg error body, which stock clients switch on. */
    public String errorType() {
        return errorType;
    }

    /** Whether this answer to a keyed request also promises that no other copy of it has been applied, or will be. */
    public boolean settlesKey() {
        return httpStatus == 400 || httpStatus == 409;
    }

    /**
     * Whether a table keeps this refusal of a keyed request, so that no copy lands after it. A missing table is kept only
     * under the name that was sent, since a sender may follow a rename with the same key.
     */
    public boolean isKept() {
        return settlesKey() || this == NOT_FOUND || this == EXPIRED || this == TOO_LARGE;
    }

    public RequestException because(String message) {
        return new RequestException(this, message, null);
    }

    public RequestException because(String message, Throwable cause) {
        return new RequestException(this, message, cause);
    }
}
