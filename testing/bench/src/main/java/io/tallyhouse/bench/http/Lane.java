package io.tallyhouse.bench.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.tallyhouse.client.http.Rest;
import io.tallyhouse.model.store.HomeGroups;
import io.tallyhouse.model.store.UploadReceipts;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One thread's connections to one node, each carrying a request at a time. Only that thread touches its state. */
final class Lane {
    private static final int MAX_REPLY_BYTES = 64 << 20;

    private record Pending(Supplier<ByteBuf> request, CompletableFuture<Reply> reply, long queuedNanos) {
        long waitedNanos() {
            return System.nanoTime() - queuedNanos;
        }

        void giveUp() {
            reply.complete(Reply.notSent(waitedNanos()));
        }
    }

    private final EventLoop thread;
    private final Bootstrap dialler;
    private final int maxConnections;
    private final long longestQueueingNanos;
    private final Deque<Connection> idle = new ArrayDeque<>();
    private final TenantQueues<Pending> waiting = new TenantQueues<>();
    private int connections;
    private int dialling;

    Lane(
            EventLoop thread,
            Bootstrap dialler,
            Supplier<Optional<SslHandler>> encryption,
            int maxConnections,
            Duration longestQueueing) {
        this.longestQueueingNanos = longestQueueing.toNanos();
        this.thread = thread;
        this.maxConnections = maxConnections;
        this.dialler = dialler.clone(thread).handler(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                encryption.get().ifPresent(channel.pipeline()::addLast);
                channel.pipeline()
                        .addLast(
                                new IdleStateHandler(0, 0, (int) Driver.PATIENCE.toSeconds()),
                                new HttpResponseDecoder(),
                                new HttpObjectAggregator(MAX_REPLY_BYTES),
                                new Connection(channel));
            }
        });
    }

    CompletableFuture<Reply> send(String tenant, Supplier<ByteBuf> request) {
        Pending pending = new Pending(request, new CompletableFuture<>(), System.nanoTime());
        thread.execute(() -> {
            waiting.add(tenant, pending);
            dispatch();
        });
        return pending.reply();
    }

    private void dispatch() {
        while (!waiting.isEmpty() && waiting.oldest().waitedNanos() > longestQueueingNanos) {
            waiting.removeOldest().giveUp();
        }
        while (!waiting.isEmpty() && !idle.isEmpty()) {
            idle.pop().carry(waiting.removeNext());
        }
        while (dialling < waiting.size() && connections < maxConnections && !thread.isShuttingDown()) {
            connections++;
            dialling++;
            ChannelFuture attempt = dialler.connect();
            // As a task, since a refusal can come at once, and this method must not nest.
            var _ = attempt.addListener(_ -> thread.execute(() -> dialled(attempt.isSuccess())));
        }
    }

    private void dialled(boolean connected) {
        dialling--;
        if (!connected) {
            connections--;
            if (!waiting.isEmpty()) {
                waiting.removeOldest().giveUp();
            }
        }
        dispatch();
    }

    private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
        private final Channel channel;
        private @Nullable CompletableFuture<Reply> reply;
        private long waitedNanos;

        Connection(Channel channel) {
            this.channel = channel;
        }

        void carry(Pending pending) {
            waitedNanos = pending.waitedNanos();
            try {
                var _ = channel.writeAndFlush(pending.request().get(), channel.voidPromise());
                reply = pending.reply();
            } catch (RuntimeException unbuilt) {
                idle.push(this);
                pending.reply().completeExceptionally(unbuilt);
            }
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            idle.push(this);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
            if (response.decoderResult().isFailure()) {
                var _ = context.close();
                return;
            }
            finish(new Reply(
                    response.status().code(),
                    response.headers().get(Rest.LEADER_HEADER),
                    response.headers().get(UploadReceipts.HEADER),
                    response.headers().get(HomeGroups.HEADER),
                    response.headers().contains(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderValues.GZIP, true),
                    ByteBufUtil.getBytes(response.content()),
                    waitedNanos));
            if (HttpUtil.isKeepAlive(response)) {
                idle.push(this);
                dispatch();
            } else {
                var _ = context.close();
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            connections--;
            idle.remove(this);
            finish(Reply.lost(waitedNanos));
            dispatch();
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof IdleStateEvent) {
                retire(context);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable broken) {
            retire(context);
        }

        private void retire(ChannelHandlerContext context) {
            idle.remove(this);
            var _ = context.close();
        }

        private void finish(Reply outcome) {
            CompletableFuture<Reply> finished = reply;
            reply = null;
            if (finished != null) {
                finished.complete(outcome);
            }
        }
    }
}
