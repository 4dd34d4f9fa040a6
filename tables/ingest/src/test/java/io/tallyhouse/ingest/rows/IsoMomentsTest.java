package io.tallyhouse.ingest.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.DateTimeException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class IsoMomentsTest {
    private static final List<String> FRACTIONS =
            List.of("", ".", ".5", ".050", ".123456", ".1234560", ".000000001", ".1234560001");
    private static final List<String> ZONES =
            List.of("", "Z", "z", "+02:00", "-00:30", "+19:00", "+0200", " UTC", "Z[UTC]");
    private static final String STRAYS = "0123456789-+:. TZ٣";

    @Test
    void whatItReadsOrRefusesThePatternsDoAlike() {
        Random random = new Random(1);
        int answered = 0;
        for (int round = 0; round < 50_000; round++) {
            StringBuilder spelt = new StringBuilder(
                            Instant.ofEpochSecond(random.nextInt()).toString().substring(0, 19))
                    .append(FRACTIONS.get(random.nextInt(FRACTIONS.size())))
                    .append(ZONES.get(random.nextInt(ZONES.size())));
            if (random.nextBoolean()) {
                spelt.setCharAt(random.nextInt(spelt.length()), STRAYS.charAt(random.nextInt(STRAYS.length())));
            }
            String text = spelt.toString();
            Optional<?> quick = outcome(() -> Optional.ofNullable(IsoMoments.find(text)));
            if (quick.isPresent()) {
                answered++;
                assertThat(quick).as(text).isEqualTo(outcome(() -> Moment.findByPatterns(text, Optional.empty())));
            }
        }
        assertThat(answered).isGreaterThan(10_000);
    }

    private static Optional<?> outcome(Supplier<Optional<Moment>> reader) {
        try {
            return reader.get();
        } catch (DateTimeException refusal) {
            return Optional.of(refusal.toString());
        }
    }
}
