package io.tallyhouse.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.RequestException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

/** Both ends of a connection, with one of the handshake's three messages damaged on its way, or noise after it. */
class ConversationFuzzTest {
    private static final int SEEDS = Integer.getInteger("fuzz.scale", 1) * 3000;
    private static final ClusterSecret SECRET = new ClusterSecret("s".repeat(32));
    private static final int HANDSHAKE_STEPS = 3;
    private static final IoThreads THREADS = new IoThreads(EventLoops::newDiallingSocket);

    private static final class Conversation implements AutoCloseable {
        final List<String> heard = new ArrayList<>();
        final EmbeddedChannel acceptor = new EmbeddedChannel(false, false);
        final EmbeddedChannel dialler = new EmbeddedChannel();
        final DialledConnection dialled;

        Conversation(ClusterSecret diallersSecret) throws Exception {
            Handlers handlers = new Handlers();
            for (Service service : Service.values()) {
                handlers.onMessage(service, (from, _) -> heard.add(from + " " + service));
            }
            dialled = new DialledConnection(
                    dialler.eventLoop(), side("a", diallersSecret, new Handlers()), "b", Service.QUERY, _ -> {});
            dialler.pipeline().addLast(dialled);
            acceptor.register();
            acceptor.pipeline().addLast(accepted(acceptor, handlers)).fireChannelActive();
            dialled.enqueue(new Frame(Frame.Kind.MESSAGE, 0, ByteString.EMPTY));
        }

        /** Passes what one end has written to the other: the acceptor speaks in the even steps. */
        void step(int number, UnaryOperator<byte[]> wire) {
            EmbeddedChannel from = number % 2 == 0 ? acceptor : dialler;
            EmbeddedChannel to = number % 2 == 0 ? dialler : acceptor;
            from.runPendingTasks();
            for (ByteBuf sent; (sent = from.readOutbound()) != null; sent.release()) {
                if (to.isOpen()) {
                    to.writeInbound(Unpooled.wrappedBuffer(wire.apply(ByteBufUtil.getBytes(sent))));
                }
            }
        }

        @Override
        public void close() {
            acceptor.finishAndReleaseAll();
            dialler.finishAndReleaseAll();
        }
    }

    @AfterAll
    static void stop() {
        THREADS.close();
    }

    @Test
    void noDamageChangesWhoIsHeardOrAdmitsAStranger() throws Exception {
        int completed = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            boolean stranger = seed % 3 == 0;
            int damagedStep = random.nextInt(HANDSHAKE_STEPS);
            try (Conversation talk = new Conversation(stranger ? new ClusterSecret("x".repeat(32)) : SECRET)) {
                for (int step = 0; step <= HANDSHAKE_STEPS; step++) {
                    talk.step(step, step == damagedStep ? bytes -> damaged(bytes, random) : UnaryOperator.identity());
                }

                assertThat(talk.heard).as("seed %d", seed).isSubsetOf(stranger ? List.of() : List.of("a QUERY"));
                assertThat(stranger && talk.dialled.isAuthenticated())
                        .as("seed %d", seed)
                        .isFalse();
                completed += talk.heard.size();
            }
        }
        assertThat(completed)
                .as("the call id of a handshake's frame means nothing")
                .isBetween(1, SEEDS / 3);
    }

    @Test
    void aDamagedReplyNeverLeavesACallWithAnythingButAnAnswerOrAFailure() throws Exception {
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            try (Conversation talk = new Conversation(SECRET)) {
                IntStream.rangeClosed(0, HANDSHAKE_STEPS).forEach(step -> talk.step(step, UnaryOperator.identity()));
                CompletableFuture<ByteString> reply = new CompletableFuture<>();
                talk.dialled.call(Frame.Kind.CALL, ByteString.EMPTY, reply);
                talk.step(1, UnaryOperator.identity());

                talk.step(0, bytes -> damaged(bytes, random));
                talk.dialled.end();

                assertThat(reply).as("seed %d", seed).isDone();
                assertThat(!reply.isCompletedExceptionally() || reply.exceptionNow() instanceof RequestException)
                        .as("seed %d", seed)
                        .isTrue();
            }
        }
    }

    @Test
    void noMessageIsHeardThatWasDamagedAfterTheHandshake() throws Exception {
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            try (Conversation talk = new Conversation(SECRET)) {
                IntStream.range(0, HANDSHAKE_STEPS).forEach(step -> talk.step(step, UnaryOperator.identity()));

                talk.step(HANDSHAKE_STEPS, bytes -> {
                    bytes[random.nextInt(bytes.length)] ^= (byte) random.nextInt(1, 256);
                    return bytes;
                });

                assertThat(talk.heard).as("seed %d", seed).isEmpty();
            }
        }
    }

    @Test
    void aMessageWhoseLengthWasRaisedEndsTheConnection() throws Exception {
        try (Conversation talk = new Conversation(SECRET)) {
            IntStream.range(0, HANDSHAKE_STEPS).forEach(step -> talk.step(step, UnaryOperator.identity()));

            talk.step(HANDSHAKE_STEPS, bytes -> {
                bytes[0] ^= 1;
                return bytes;
            });

            assertThat(talk.heard).isEmpty();
            assertThat(talk.acceptor.isOpen()).as("the connection is open").isFalse();
        }
    }

    @Test
    void aRepeatedMessageEndsTheConnection() throws Exception {
        try (Conversation talk = new Conversation(SECRET)) {
            IntStream.range(0, HANDSHAKE_STEPS).forEach(step -> talk.step(step, UnaryOperator.identity()));

            talk.step(HANDSHAKE_STEPS, bytes -> Bytes.concat(bytes, bytes));

            assertThat(talk.heard).hasSize(1);
            assertThat(talk.acceptor.isOpen()).isFalse();
        }
    }

    @Test
    void aMessageIsNotTakenFromAnotherConnectionOrFromItsOwnSender() throws Exception {
        try (Conversation talk = new Conversation(SECRET);
                Conversation other = new Conversation(SECRET)) {
            for (int step = 0; step < HANDSHAKE_STEPS; step++) {
                talk.step(step, UnaryOperator.identity());
                other.step(step, UnaryOperator.identity());
            }

            talk.step(HANDSHAKE_STEPS, bytes -> {
                other.acceptor.writeInbound(Unpooled.wrappedBuffer(bytes));
                talk.dialler.writeInbound(Unpooled.wrappedBuffer(bytes));
                return bytes;
            });

            assertThat(other.heard).isEmpty();
            assertThat(talk.dialler.isOpen()).isFalse();
        }
    }

    private static AcceptedConnection accepted(Channel channel, Handlers handlers) {
        return new AcceptedConnection(channel.eventLoop(), THREADS, side("b", SECRET, handlers), _ -> {});
    }

    private static Side side(String node, ClusterSecret secret, Handlers handlers) {
        return new Side(new Side.Credentials(node, 1, secret), handlers, new Relay(node, handlers, (_, _) -> null));
    }

    private static byte[] damaged(byte[] sent, Random random) {
        byte[] bytes = sent;
        for (int blows = random.nextInt(1, 3); blows > 0; blows--) {
            int at = random.nextInt(bytes.length);
            byte[] noise = {(byte) random.nextInt(random.nextBoolean() ? 8 : 256)};
            int resume = Math.min(bytes.length, random.nextInt(4) == 0 ? at + random.nextInt(3) : at + 1);
            bytes = Bytes.concat(Arrays.copyOf(bytes, at), noise, Arrays.copyOfRange(bytes, resume, bytes.length));
        }
        return bytes;
    }
}
