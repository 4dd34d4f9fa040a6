package io.tallyhouse.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.s3.payload.TailStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TailStreamTest {
    @Test
    void itKeepsTheLastBytesHoweverTheyAreRead() throws IOException {
        Random random = new Random(1);
        for (int round = 0; round < 100; round++) {
            byte[] bytes = new byte[random.nextInt(300_000)];
            random.nextBytes(bytes);
            TailStream stream = new TailStream(new ByteArrayInputStream(bytes));
            byte[] buffer = new byte[100_001];
            for (int count = 0; count >= 0; ) {
                count = stream.read(buffer, 1, 1 + random.nextInt(random.nextBoolean() ? 100_000 : 10_000));
            }

            byte[] tail = stream.tail();
            assertThat(tail.length).isGreaterThanOrEqualTo(Math.min(bytes.length, 32 << 10));
            assertThat(tail).isEqualTo(Arrays.copyOfRange(bytes, bytes.length - tail.length, bytes.length));
        }
    }
}
