package io.tallyhouse.s3;

import com.google.common.collect.ImmutableSet;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.AsciiString;
import io.tallyhouse.s3.http.RequestTarget;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The calls that we answer. Each lists its query parameters, so that {@code PUT ?acl} is never taken for an upload. */
public enum Operation {
    GET_OBJECT("GET", true, null),
    HEAD_OBJECT("HEAD", true, null),
    PUT_OBJECT("PUT", true, null),
    DELETE_OBJECT("DELETE", true, null),
    CREATE_MULTIPART_UPLOAD("POST", true, "uploads"),
    UPLOAD_PART("PUT", true, "uploadId", "partNumber"),
    COMPLETE_MULTIPART_UPLOAD("POST", true, "uploadId"),
    ABORT_MULTIPART_UPLOAD("DELETE", true, "uploadId"),
    HEAD_BUCKET("HEAD", false, null),
    GET_BUCKET_LOCATION("GET", false, "location"),
    DELETE_OBJECTS("POST", false, "delete"),
    LIST_OBJECTS_V2(
            "GET",
            false,
            "list-type",
            "prefix",
            "delimiter",
            "max-keys",
            "start-after",
            "continuation-token",
            "encoding-type",
            "fetch-owner");

    /** Some SDKs add the operation's name to every query. */
    private static final String NAME_PARAMETER = "x-id";

    /** Ignoring one of these would store other bytes than the client meant, or guard them less. */
    private static final List<AsciiString> UNSUPPORTED_HEADERS = Stream.of(
                    "x-amz-copy-source",
                    "x-amz-rename-source",
                    "x-amz-write-offset-bytes",
                    "x-amz-object-lock-mode",
                    "x-amz-server-side-encryption",
                    "x-amz-server-side-encryption-customer-algorithm")
            .map(AsciiString::cached)
            .toList();

    private final String method;
    private final boolean onObject;
    private final @Nullable String marker;
    private final ImmutableSet<String> options;

    Operation(String method, boolean onObject, @Nullable String marker, String... options) {
        this.method = method;
        this.onObject = onObject;
        this.marker = marker;
        this.options = ImmutableSet.copyOf(options);
    }

    static Operation of(HttpRequest request, RequestTarget target) {
        for (AsciiString header : UNSUPPORTED_HEADERS) {
            if (request.headers().contains(header)) {
                throw S3Error.NOT_IMPLEMENTED.because("the header " + header + " is not supported");
            }
        }
        for (Operation operation : values()) {
            if (operation.method.equals(request.method().name()) && operation.accepts(target)) {
                return operation;
            }
        }
        throw S3Error.NOT_IMPLEMENTED.because("this call, or one of its query parameters, is not supported");
    }

    private boolean accepts(RequestTarget target) {
        Set<String> given = target.query().keySet();
        for (String name : given) {
            if (!name.equals(marker) && !options.contains(name) && !name.equals(NAME_PARAMETER)) {
                return false;
            }
        }
        return onObject != target.key().isEmpty() && (marker == null || given.contains(marker));
    }
}
