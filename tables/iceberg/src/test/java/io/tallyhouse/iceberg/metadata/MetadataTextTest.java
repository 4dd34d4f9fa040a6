package io.tallyhouse.iceberg.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.iceberg.metadata.MetadataText.Place;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

class MetadataTextTest {
    @Test
    void theJdkUnpacksWhatWasWrittenWhateverTheHints() throws IOException {
        for (int seed = 0; seed < 40; seed++) {
            Random random = new Random(seed);
            MetadataText text = new MetadataText(true);
            ByteArrayOutputStream expected = new ByteArrayOutputStream();
            byte[][] values = new byte[1 + random.nextInt(200)][];
            Arrays.setAll(values, _ -> new byte[random.nextInt(random.nextInt(100) == 0 ? 40_000 : 600)]);
            List<Place> places = IntStream.range(0, values.length)
                    .mapToObj(_ -> new Place(""))
                    .toList();
            while (expected.size() < 300_000) {
                int place = random.nextInt(values.length);
                byte[] value = values[place];
                if (random.nextInt(4) == 0) {
                    random.nextBytes(value);
                }
                int length = random.nextInt(value.length + 1);
                text.write(places.get(place), place);
                text.write(value, 0, length);
                text.endRecord();
                if (random.nextInt(300) == 0) {
                    text.cut();
                }
                expected.write(Integer.toString(place).getBytes(UTF_8));
                expected.write(value, 0, length);
            }

            assertThat(new GZIPInputStream(text.finish().newInput()).readAllBytes())
                    .as("seed %d", seed)
                    .isEqualTo(expected.toByteArray());
        }
    }

    @Test
    void numbersHaveTheirDigitsAroundEveryPowerOfTwoAndOfTen() {
        LongStream.concat(
                        LongStream.iterate(1, power -> 2 * power).limit(64),
                        LongStream.iterate(1, power -> 10 * power).limit(19))
                .flatMap(power -> LongStream.of(power - 1, power, power + 1, -power))
                .forEach(number -> {
                    MetadataText text = new MetadataText(false);
                    text.write(new Place("="), number);
                    assertThat(text.finish().toStringUtf8()).isEqualTo("=" + number);
                });
    }
}
