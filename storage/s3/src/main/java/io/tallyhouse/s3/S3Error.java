package io.tallyhouse.s3;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tallyhouse.model.store.BucketException;

/** S3's error codes. Clients decide by the code and status whether to resend. */
public enum S3Error {
    ACCESS_DENIED(403, "AccessDenied"),
    AUTHORIZATION_HEADER_MALFORMED(400, "AuthorizationHeaderMalformed"),
    BAD_DIGEST(400, "BadDigest"),
    ENTITY_TOO_LARGE(400, "EntityTooLarge"),
    EXPIRED_TOKEN(400, "ExpiredToken"),
    INCOMPLETE_BODY(400, "IncompleteBody"),
    INTERNAL_ERROR(500, "InternalError"),
    INVALID_ARGUMENT(400, "InvalidArgument"),
    INVALID_PART(400, "InvalidPart"),
    INVALID_PART_ORDER(400, "InvalidPartOrder"),
    INVALID_RANGE(416, "InvalidRange"),
    INVALID_REQUEST(400, "InvalidRequest"),
    INVALID_TOKEN(403, "InvalidAccessKeyId"),
    MALFORMED_XML(400, "MalformedXML"),
    MISSING_CONTENT_LENGTH(411, "MissingContentLength"),
    NO_SUCH_BUCKET(404, "NoSuchBucket"),
    NO_SUCH_KEY(404, "NoSuchKey"),
    NO_SUCH_UPLOAD(404, "NoSuchUpload"),
    NOT_IMPLEMENTED(501, "NotImplemented"),
    /** Our own code: S3 would overwrite. */
    OBJECT_ALREADY_EXISTS(409, "ObjectAlreadyExists"),
    PRECONDITION_FAILED(412, "PreconditionFailed"),
    REQUEST_TIME_TOO_SKEWED(403, "RequestTimeTooSkewed"),
    REQUEST_TIMEOUT(400, "RequestTimeout"),
    SIGNATURE_DOES_NOT_MATCH(403, "SignatureDoesNotMatch"),
    SLOW_DOWN(503, "SlowDown"),
    /** Our own code, for hurried reads alone. */
    BUCKET_UNAVAILABLE(503, BucketException.ERROR_CODE);

    private final int status;
    private final String code;

    S3Error(int status, String code) {
        this.status = status;
        this.code = code;
    }

    HttpResponseStatus status() {
        return HttpResponseStatus.valueOf(status);
    }

    String code() {
        return code;
    }

    public S3Exception because(String message) {
        return new S3Exception(this, message);
    }
}
