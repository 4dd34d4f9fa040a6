package io.tallyhouse.s3;

import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.store.BucketException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A refusal to show to the client. It has no stack trace, so refusing stays cheap. */
public final class S3Exception extends RuntimeException {
    private static final Logger LOG = LoggerFactory.getLogger(S3Exception.class);

    private final S3Error error;

    S3Exception(S3Error error, String message) {
        super(message, null, false, false);
        this.error = error;
    }

    /** Words any failure for a tenant. The store's messages can name nodes and hidden keys, so they go to the log. */
    public static S3Exception from(Throwable problem) {
        if (problem instanceof S3Exception refusal) {
            return refusal;
        }
        if (!(problem instanceof RequestException failed)) {
            LOG.error("S3 request failed", problem);
            return S3Error.INTERNAL_ERROR.because("the node failed; send the request again");
        }
        LOG.debug("S3 request refused: {}", failed.getMessage());
        return switch (failed.failure()) {
            case ALREADY_EXISTS -> keyTaken();
            case NOT_FOUND, NO_SUCH_TABLE, NO_SUCH_VIEW, EXPIRED -> noSuchKey();
            case INVALID, UNSUPPORTED -> S3Error.INVALID_REQUEST.because(failed.getMessage());
            case TOO_LARGE -> S3Error.ENTITY_TOO_LARGE.because(failed.getMessage());
            case UNAUTHENTICATED, FORBIDDEN -> S3Error.ACCESS_DENIED.because(failed.getMessage());
            default ->
                S3Error.SLOW_DOWN.because(
                        (BucketException.isCauseOf(failed) ? failed.getMessage() : "the store cannot answer for now")
                                + "; send the request again");
        };
    }

    static S3Exception keyTaken() {
        return S3Error.OBJECT_ALREADY_EXISTS.because("objects are written once, and this key holds other bytes");
    }

    static S3Exception noSuchKey() {
        return S3Error.NO_SUCH_KEY.because("the key does not exist");
    }

    S3Error error() {
        return error;
    }

    public Xml toXml() {
        return Xml.plain("Error").add("Code", error.code()).add("Message", String.valueOf(getMessage()));
    }
}
