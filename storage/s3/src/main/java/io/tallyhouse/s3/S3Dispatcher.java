package io.tallyhouse.s3;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tallyhouse.admission.Admission;
import io.tallyhouse.admission.Seat;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.RenderedObjects;
import io.tallyhouse.model.store.StorageCredentials;
import io.tallyhouse.model.store.UploadReceipts;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.s3.auth.Authenticator;
import io.tallyhouse.s3.http.RequestMemory;
import io.tallyhouse.s3.http.S3Exchange;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The operations, and what else every {@link RequestFlow} shares. */
public final class S3Dispatcher {
    private record Result(
            @Nullable Operation operation, @Nullable HttpResponseStatus status) {}

    private final Authenticator authenticator;
    private final RequestMemory memory;
    private final Admission admission;
    private final ObjectReads reads;
    private final ObjectWrites writes;
    private final ObjectListings listings;
    private final MultipartUploads uploads;
    private final MeterRegistry meters;
    private final Map<Result, Timer> timers = new ConcurrentHashMap<>();

    S3Dispatcher(
            Authenticator authenticator,
            ObjectStore store,
            RenderedObjects rendered,
            UploadReceipts receipts,
            Admission admission,
            Settings settings,
            MeterRegistry meters) {
        long maxObjectBytes = settings.get(S3Settings.MAX_OBJECT_BYTES);
        this.memory = new RequestMemory(settings.get(S3Settings.REQUEST_MEMORY_BYTES));
        this.authenticator = authenticator;
        this.admission = admission;
        this.reads = new ObjectReads(store, rendered);
        this.writes = new ObjectWrites(store, rendered, receipts, maxObjectBytes);
        this.listings = new ObjectListings(store);
        this.uploads = new MultipartUploads(store, writes, new SecureRandom(), maxObjectBytes);
        this.meters = meters;
    }

    public RequestFlow visit(S3Exchange exchange, Seat seat) {
        return new RequestFlow(this, exchange, seat);
    }

    Authenticator authenticator() {
        return authenticator;
    }

    RequestMemory memory() {
        return memory;
    }

    Admission admission() {
        return admission;
    }

    ObjectWrites writes() {
        return writes;
    }

    /** Either is null if the request did not get so far. */
    void record(@Nullable Operation operation, @Nullable HttpResponseStatus status, long nanos) {
        timers.computeIfAbsent(new Result(operation, status), this::newTimer).record(nanos, TimeUnit.NANOSECONDS);
    }

    private Timer newTimer(Result result) {
        return meters.timer(
                "s3.requests",
                "operation",
                result.operation() == null ? "UNKNOWN" : result.operation().name(),
                "status",
                result.status() == null ? "none" : result.status().codeAsText().toString());
    }

    void run(Operation operation, Call call) throws IOException {
        switch (operation) {
            case GET_OBJECT, HEAD_OBJECT -> reads.get(call, operation == Operation.GET_OBJECT);
            case PUT_OBJECT -> writes.put(call);
            case DELETE_OBJECT -> ObjectDeletes.one(call);
            case DELETE_OBJECTS -> ObjectDeletes.many(call);
            case LIST_OBJECTS_V2 -> listings.list(call);
            case CREATE_MULTIPART_UPLOAD -> uploads.create(call);
            case UPLOAD_PART -> uploads.uploadPart(call);
            case COMPLETE_MULTIPART_UPLOAD -> uploads.complete(call);
            case ABORT_MULTIPART_UPLOAD -> uploads.abort(call);
            case HEAD_BUCKET -> {
                call.exchange().replyHeaders().set("x-amz-bucket-region", StorageCredentials.REGION);
                call.exchange().send(HttpResponseStatus.OK);
            }
            // S3 writes us-east-1 as no constraint.
            case GET_BUCKET_LOCATION -> call.exchange().send(HttpResponseStatus.OK, Xml.result("LocationConstraint"));
        }
    }
}
