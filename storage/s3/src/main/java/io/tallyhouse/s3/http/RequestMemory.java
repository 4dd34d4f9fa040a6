package io.tallyhouse.s3.http;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.tallyhouse.s3.Operation;
import io.tallyhouse.s3.S3Error;
import io.tallyhouse.s3.XmlRecords;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the memory of the requests under way. A tenant gets more only while it holds no more than is free, so one alone
 * takes at most half, and a crowd of them still leaves room for a newcomer.
 */
public final class RequestMemory {
    private static final long BASE_BYTES = 128 * 1024;
    /** What waits on the socket's side, and the piece on the store's. */
    private static final long STREAM_BYTES = 512 * 1024;
    /** A document is held as bytes, as text and parsed. */
    private static final int DOCUMENT_COPIES = 4;

    private final Map<Integer, Long> heldBytesByTenant = new HashMap<>();
    private long freeBytes;

    public RequestMemory(long budgetBytes) {
        this.freeBytes = budgetBytes;
    }

    public static long estimateBytes(Operation operation, HttpRequest request) {
        long bodyBytes = HttpUtil.getContentLength(request, Long.MAX_VALUE);
        return BASE_BYTES
                + switch (operation) {
                    case GET_OBJECT, LIST_OBJECTS_V2, ABORT_MULTIPART_UPLOAD -> STREAM_BYTES;
                    case PUT_OBJECT, UPLOAD_PART -> Math.min(bodyBytes, STREAM_BYTES);
                    case DELETE_OBJECTS, COMPLETE_MULTIPART_UPLOAD ->
                        DOCUMENT_COPIES * Math.min(bodyBytes, XmlRecords.MAX_BYTES);
                    case HEAD_OBJECT, DELETE_OBJECT, CREATE_MULTIPART_UPLOAD, HEAD_BUCKET, GET_BUCKET_LOCATION -> 0;
                };
    }

    public synchronized void take(int tenant, long bytes) {
        if (heldBytesByTenant.getOrDefault(tenant, 0L) + bytes > freeBytes) {
            throw S3Error.SLOW_DOWN.because("this tenant has too many requests under way on this node");
        }
        heldBytesByTenant.merge(tenant, bytes, Long::sum);
        freeBytes -= bytes;
    }

    public synchronized void giveBack(int tenant, long bytes) {
        heldBytesByTenant.computeIfPresent(tenant, (_, held) -> held == bytes ? null : held - bytes);
        freeBytes += bytes;
    }
}
