package io.tallyhouse.model.store;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import org.jspecify.annotations.Nullable;

/** The cause of a store's {@code UNAVAILABLE} that is the bucket's fault. Its message is for the operator alone. */
public final class BucketException extends Exception {
    /** An S3 read with this header is {@linkplain ObjectStore#readHurriedly hurried}. */
    public static final String HURRY_HEADER = "Tallyhouse-Hurry";

    /** The code of the S3 error with which such a read blames the bucket. */
    public static final String ERROR_CODE = "BucketUnavailable";

    private static final long serialVersionUID = 1;

    private BucketException(String detail, @Nullable Throwable cause) {
        super(detail, cause);
    }

    /** @param message may be shown to a tenant */
    public static RequestException unavailable(String message, String detail, @Nullable Throwable cause) {
        return Failure.UNAVAILABLE.because(message, new BucketException(detail, cause));
    }

    public static boolean isCauseOf(RequestException failure) {
        return failure.getCause() instanceof BucketException;
    }
}
