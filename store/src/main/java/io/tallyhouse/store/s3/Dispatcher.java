package io.tallyhouse.store.s3;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.tallyhouse.admission.Admission;
import io.tallyhouse.admission.Pass;
import io.tallyhouse.admission.Seat;
import io.tallyhouse.admission.Work;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Settings;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.RenderedObjects;
import io.tallyhouse.model.store.StorageCredentials;
import io.tallyhouse.model.store.UploadReceipts;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.concurrent.TimeUnit;

/** Takes a request through authentication to its operation, and turns any failure into S3's error reply. */
final class Dispatcher {
    /** A longer body outlasts its turn, and only the limit on bytes paces it from then on. */
    private static final long MAX_WEIGHED_BYTES = 16 << 20;

    private final Authenticator authenticator;
    private final RequestMemory memory;
    private final Admission admission;
    private final ObjectReads reads;
    private final ObjectWrites writes;
    private final Listings listings;
    private final MultipartUploads uploads;
    private final MeterRegistry meters;

    Dispatcher(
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
        this.writes = new ObjectWrites(store, receipts, maxObjectBytes);
        this.listings = new Listings(store);
        this.uploads = new MultipartUploads(store, writes, new SecureRandom(), maxObjectBytes);
        this.meters = meters;
    }

    void serve(Exchange exchange, Seat seat) {
        long startNanos = System.nanoTime();
        String operationName = "UNKNOWN";
        int tenant = 0;
        try {
            Call call = authenticate(exchange);
            call.caller().permit().confirm();
            tenant = call.grant().table().tenant();
            takeSeat(seat, call);
            Operation operation = Operation.of(exchange.request(), call.target());
            operationName = operation.name();
            checkNames(call.target());
            admit(operation, call);
        } catch (IOException | RuntimeException problem) {
            refuse(exchange, tenant, S3Exception.from(problem));
        }
        HttpResponseStatus status = exchange.status();
        meters.timer(
                        "s3.requests",
                        "operation",
                        operationName,
                        "status",
                        status == null ? "none" : status.codeAsText().toString())
                .record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
    }

    private Call authenticate(Exchange exchange) {
        try {
            if (exchange.request().decoderResult().isFailure()) {
                throw S3Error.INVALID_REQUEST.because("the request is not HTTP, or its line or headers exceed 16 KiB");
            }
            Target target = Target.parse(exchange.request().uri());
            return new Call(exchange, target, authenticator.authenticate(exchange.request(), target));
        } catch (S3Exception | RequestException stranger) {
            exchange.closeAfterReply();
            throw stranger;
        }
    }

    private static void checkNames(Target target) {
        if (!target.bucket().equals(TableId.BUCKET)) {
            throw S3Error.NO_SUCH_BUCKET.because("the only bucket is " + TableId.BUCKET + ", addressed in path style");
        }
        if (!target.key().isEmpty()) {
            ObjectKeys.check(target.key());
        }
    }

    private void admit(Operation operation, Call call) throws IOException {
        int tenant = call.grant().table().tenant();
        long bytes = RequestMemory.estimateBytes(operation, call.exchange().request());
        memory.take(tenant, bytes);
        try {
            Pass pass = turn(tenant, call.exchange());
            Pass.Outcome outcome = Pass.Outcome.FAILED;
            try {
                call.exchange().moveBytesUnder(pass, call.caller().permit()::confirm);
                run(operation, call);
                outcome = Pass.Outcome.DONE;
            } finally {
                call.exchange().moveBytesUnder(Pass.FREE, () -> {});
                pass.finish(outcome, 0);
            }
        } finally {
            memory.giveBack(tenant, bytes);
        }
    }

    private static void takeSeat(Seat seat, Call call) {
        try {
            seat.take(call.grant().table().tenant());
        } catch (RequestException refusal) {
            call.exchange().closeAfterReply();
            throw S3Error.SLOW_DOWN.because(refusal.getMessage());
        }
    }

    private Pass turn(int tenant, Exchange exchange) {
        try {
            Pass pass = admission.admit(
                    tenant, Work.STORE, Math.min(HttpUtil.getContentLength(exchange.request(), 0L), MAX_WEIGHED_BYTES));
            Futures.await(pass.turn());
            return pass;
        } catch (RequestException refusal) {
            throw S3Error.SLOW_DOWN.because(refusal.getMessage());
        }
    }

    private void run(Operation operation, Call call) throws IOException {
        switch (operation) {
            case GET_OBJECT, HEAD_OBJECT -> reads.get(call, operation == Operation.GET_OBJECT);
            case PUT_OBJECT -> writes.put(call);
            case DELETE_OBJECT -> Deletes.one(call);
            case DELETE_OBJECTS -> Deletes.many(call);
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

    /** @param tenant zero for a stranger */
    private void refuse(Exchange exchange, int tenant, S3Exception refusal) {
        if (tenant != 0) {
            HttpRequest request = exchange.request();
            int status = refusal.error().status().code();
            admission
                    .refusals()
                    .note(
                            tenant,
                            exchange.id(),
                            request.method().name(),
                            request.uri(),
                            status,
                            String.valueOf(refusal.getMessage()));
        }
        if (exchange.status() != null) {
            exchange.abort();
            return;
        }
        exchange.replyHeaders().clear();
        if (refusal.error() == S3Error.SLOW_DOWN) {
            exchange.replyHeaders().setInt(HttpHeaderNames.RETRY_AFTER, 1);
        }
        try {
            exchange.send(refusal.error().status(), refusal.toXml());
        } catch (S3Exception clientGone) {
            exchange.abort();
        }
    }
}
