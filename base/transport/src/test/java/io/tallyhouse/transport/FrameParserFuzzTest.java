package io.tallyhouse.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FrameParserFuzzTest {
    private static final int SEEDS = Integer.getInteger("fuzz.scale", 1) * 3_000;
    private static final int MAX_PAYLOAD_BYTES = 300;

    @Test
    void framesSurviveAnySplitting() throws ProtocolException {
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            List<Frame> sent = randomFrames(random);
            List<Frame> parsed = new ArrayList<>();
            parseInPieces(encode(sent), random, parsed);
            assertThat(parsed).as("seed %d", seed).isEqualTo(sent);
        }
    }

    @Test
    void damagedStreamsAreRefusedOrParsedAsWritten() {
        int refused = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            byte[] stream = encode(randomFrames(random));
            for (int damage = random.nextInt(1, 40); damage > 0; damage--) {
                stream[random.nextInt(stream.length)] = (byte) random.nextInt();
            }
            List<Frame> parsed = new ArrayList<>();
            try {
                parseInPieces(stream, random, parsed);
            } catch (ProtocolException refusal) {
                refused++;
            }
            byte[] understood = encode(parsed);
            assertThat(understood).as("seed %d", seed).isEqualTo(Arrays.copyOf(stream, understood.length));
            assertThat(parsed).allMatch(frame -> frame.payload().size() <= MAX_PAYLOAD_BYTES);
        }
        assertThat(refused).isBetween(SEEDS / 10, SEEDS * 9 / 10);
    }

    private static List<Frame> randomFrames(Random random) {
        Frame.Kind[] kinds = Frame.Kind.values();
        return Stream.generate(() -> {
                    byte[] payload = new byte[random.nextInt(5) == 0 ? 0 : random.nextInt(MAX_PAYLOAD_BYTES + 1)];
                    random.nextBytes(payload);
                    return new Frame(
                            kinds[random.nextInt(kinds.length)], random.nextLong(), ByteString.copyFrom(payload));
                })
                .limit(random.nextInt(1, 20))
                .toList();
    }

    private static byte[] encode(List<Frame> frames) {
        ByteBuf stream = Unpooled.buffer();
        frames.forEach(frame -> frame.writeTo(stream));
        return ByteBufUtil.getBytes(stream);
    }

    private static void parseInPieces(byte[] stream, Random random, List<Frame> parsed) throws ProtocolException {
        FrameParser parser = new FrameParser();
        ByteBuf rest = Unpooled.wrappedBuffer(stream);
        while (rest.isReadable()) {
            int length = 1 + random.nextInt(random.nextBoolean() ? 8 : 800);
            ByteBuf piece = rest.readSlice(Math.min(length, rest.readableBytes()));
            for (Frame frame; (frame = parser.next(piece, MAX_PAYLOAD_BYTES)) != null; ) {
                parsed.add(frame);
            }
        }
    }
}
