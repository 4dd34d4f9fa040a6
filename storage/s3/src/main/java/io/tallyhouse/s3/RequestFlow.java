package io.tallyhouse.s3;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.tallyhouse.admission.Pass;
import io.tallyhouse.admission.Seat;
import io.tallyhouse.admission.Work;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.access.Permit;
import io.tallyhouse.model.store.RenderedObjects;
import io.tallyhouse.s3.http.RequestMemory;
import io.tallyhouse.s3.http.RequestTarget;
import io.tallyhouse.s3.http.S3Exchange;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes one request through authentication and admission to its operation, and turns any failure into S3's error reply.
 * One thread at a time uses it.
 */
public final class RequestFlow {
    private final S3Dispatcher dispatcher;
    private final S3Exchange exchange;
    private final Seat seat;
    private final long startNanos = System.nanoTime();
    private @Nullable Call authenticated;
    private @Nullable Operation operation;
    /** Zero for a stranger. */
    private int tenant;

    private long memoryBytes;
    private @Nullable Pass turn;

    RequestFlow(S3Dispatcher dispatcher, S3Exchange exchange, Seat seat) {
        this.dispatcher = dispatcher;
        this.exchange = exchange;
        this.seat = seat;
        seat.beganRequest();
    }

    /** Serves the request on a thread that may block. */
    public void run() {
        Throwable failure = null;
        try {
            Call call = authenticated == null ? authenticate() : authenticated;
            Permit permit = call.caller().permit();
            // All credentials come with a pin or a hold. A node that is cut off reads nothing, for want of a majority.
            Runnable confirm = readsObject(call) ? permit::confirmForPin : permit::confirm;
            confirm.run();
            boolean isSmallUpload = exchange.isSmallUpload() && ObjectWrites.isPlain(call);
            Work work = isSmallUpload ? Work.UPLOAD : isRendered(call) ? Work.RENDERING : Work.STORE;
            Pass pass = admit(call, call.grant().writable() ? work : work.ofReader());
            exchange.moveBytesUnder(pass, confirm);
            if (isSmallUpload) {
                takeMemory();
                dispatcher.writes().putSmall(call, pass);
            } else {
                failure = (pass.isLong() ? Futures.await(pass.submit(() -> serve(call))) : serve(call)).orElse(null);
            }
        } catch (RuntimeException | Error problem) {
            failure = problem;
        }
        exchange.moveBytesUnder(Pass.FREE, () -> {});
        end(failure);
    }

    /**
     * Serves a PUT whose whole body has arrived, on its socket's loop and without blocking.
     *
     * @return false if it must be {@link #run} instead
     */
    public boolean begin(EventLoop loop) {
        Executor onLoop = task -> {
            if (loop.inEventLoop()) {
                task.run();
            } else {
                loop.execute(task);
            }
        };
        CompletableFuture<?> served;
        try {
            Call call = authenticate();
            if (!ObjectWrites.isPlain(call) || !call.caller().permit().isConfirmed()) {
                return false;
            }
            Pass pass = admit(call, Work.UPLOAD);
            takeMemory();
            Supplier<CompletableFuture<Void>> put = () -> dispatcher.writes().beginPut(call, onLoop);
            long pauseNanos = pass.moved(bodyBytes());
            served = pauseNanos > 0
                    ? after(pauseNanos, loop).thenCompose(_ -> pass.inTurn(loop, put))
                    : pass.inTurn(loop, put);
        } catch (RuntimeException problem) {
            served = CompletableFuture.failedFuture(problem);
        }
        var _ = served.whenCompleteAsync(
                (_, failure) -> end(failure instanceof CompletionException wrapper ? wrapper.getCause() : failure),
                onLoop);
        return true;
    }

    /** Returns its failure, if any. */
    private Optional<Throwable> serve(Call call) {
        try {
            if (onlyReads()) {
                exchange.requireClient();
            }
            takeMemory();
            dispatcher.run(requireNonNull(operation), call);
            return Optional.empty();
        } catch (IOException | RuntimeException | Error problem) {
            return Optional.of(problem);
        }
    }

    /** Any other request ends by itself if its client has left, since its body is gone, or is a deletion that needs no reply. */
    private boolean onlyReads() {
        HttpMethod method = exchange.request().method();
        return method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD);
    }

    private boolean readsObject(Call call) {
        return onlyReads() && !call.target().key().isEmpty();
    }

    private Call authenticate() {
        try {
            if (exchange.request().decoderResult().isFailure()) {
                throw S3Error.INVALID_REQUEST.because("the request is not HTTP, or its line or headers exceed 16 KiB");
            }
            RequestTarget target = RequestTarget.parse(exchange.request().uri());
            authenticated =
                    new Call(exchange, target, dispatcher.authenticator().authenticate(exchange.request(), target));
            return authenticated;
        } catch (S3Exception | RequestException stranger) {
            exchange.closeAfterReply();
            throw stranger;
        }
    }

    private Pass admit(Call call, Work work) {
        tenant = call.grant().table().tenant();
        takeSeat();
        exchange.identified(tenant);
        operation = Operation.of(exchange.request(), call.target());
        checkNames(call.target());
        try {
            turn = dispatcher.admission().admit(tenant, work, bodyBytes());
            return turn;
        } catch (RequestException refusal) {
            throw S3Error.SLOW_DOWN.because(refusal.getMessage());
        }
    }

    private boolean isRendered(Call call) {
        return readsObject(call) && call.target().key().contains("/" + RenderedObjects.DIRECTORY);
    }

    /** Only once it runs, or a burst that waits for its turn would leave no memory for uploads. */
    private void takeMemory() {
        long neededBytes = RequestMemory.estimateBytes(requireNonNull(operation), exchange.request());
        dispatcher.memory().take(tenant, neededBytes);
        memoryBytes = neededBytes;
    }

    private void takeSeat() {
        try {
            seat.take(tenant, exchange.hangUp());
        } catch (RequestException refusal) {
            exchange.closeAfterReply();
            throw S3Error.SLOW_DOWN.because(refusal.getMessage());
        }
    }

    private static void checkNames(RequestTarget target) {
        if (!target.bucket().equals(TableId.BUCKET)) {
            throw S3Error.NO_SUCH_BUCKET.because("the only bucket is " + TableId.BUCKET + ", addressed in path style");
        }
        if (!target.key().isEmpty()) {
            ObjectKeys.check(target.key());
        }
    }

    private static CompletableFuture<?> after(long nanos, EventLoop loop) {
        CompletableFuture<Void> passed = new CompletableFuture<>();
        var _ = loop.schedule(() -> passed.complete(null), nanos, NANOSECONDS);
        return passed;
    }

    private long bodyBytes() {
        return HttpUtil.getContentLength(exchange.request(), 0L);
    }

    private void end(@Nullable Throwable failure) {
        if (turn != null) {
            turn.finish(failure == null ? Pass.Outcome.DONE : Pass.Outcome.FAILED, 0);
        }
        if (memoryBytes > 0) {
            dispatcher.memory().giveBack(tenant, memoryBytes);
        }
        try {
            if (failure != null) {
                refuse(S3Exception.from(failure));
            }
            dispatcher.record(operation, exchange.status(), System.nanoTime() - startNanos);
        } finally {
            seat.endedRequest();
            exchange.finish();
        }
    }

    private void refuse(S3Exception refusal) {
        if (tenant != 0) {
            HttpRequest request = exchange.request();
            dispatcher
                    .admission()
                    .refusals()
                    .note(
                            tenant,
                            exchange.id(),
                            request.method().name(),
                            request.uri(),
                            refusal.error().status().code(),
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
