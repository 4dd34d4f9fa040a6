package io.tallyhouse.s3.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tallyhouse.s3.S3Exception;
import io.tallyhouse.s3.Xml;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/**
 * Answers a call that may take minutes, as S3 does: after a moment it commits to 200 and sends spaces, so that the
 * client's read does not time out, and then the result or an error. The work goes on if the client leaves.
 */
public final class SlowReply {
    private static final Duration SPACE_INTERVAL = Duration.ofSeconds(1);

    private SlowReply() {}

    /** @param answer runs on the calling thread, so it may use the exchange */
    public static <T> void send(S3Exchange exchange, Callable<T> work, Function<T, Xml> answer) {
        FutureTask<T> task = new FutureTask<>(work);
        Thread.ofVirtual().name("s3-slow-reply").start(task);
        Xml result = null;
        while (result == null) {
            try {
                result = answer.apply(Uninterruptibles.getUninterruptibly(task, SPACE_INTERVAL));
            } catch (TimeoutException stillRunning) {
                keepWaiting(exchange);
            } catch (ExecutionException failed) {
                S3Exception refusal = S3Exception.from(Objects.requireNonNullElse(failed.getCause(), failed));
                if (exchange.status() == null) {
                    throw refusal;
                }
                result = refusal.toXml();
            }
        }
        if (exchange.status() == null) {
            exchange.send(HttpResponseStatus.OK, result);
        } else {
            write(exchange, result.toString());
            exchange.end();
        }
    }

    private static void keepWaiting(S3Exchange exchange) {
        if (exchange.status() == null) {
            exchange.replyHeaders().set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_XML);
            exchange.begin(HttpResponseStatus.OK);
            write(exchange, Xml.DECLARATION);
        } else {
            write(exchange, " ");
        }
    }

    private static void write(S3Exchange exchange, String text) {
        byte[] bytes = text.getBytes(UTF_8);
        exchange.write(bytes, bytes.length);
    }
}
