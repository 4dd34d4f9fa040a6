package io.tallyhouse.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;

/** What the fuzzers of a shard's commands share. They take {@code -Dseeds=N} for longer runs. */
public final class Awkward {
    private static final long[] NUMBERS = {
        Long.MIN_VALUE, Integer.MIN_VALUE, -2, -1, 0, 1, 2, 3, 9, Integer.MAX_VALUE, Long.MAX_VALUE - 1, Long.MAX_VALUE
    };
    private static final List<String> TEXTS = List.of(
            "", "\0", "a\0b", "\uffff", "🚀", "main", "f1", "x".repeat(255), "ffffffff-ffff-7fff-bfff-ffffffffffff");
    private static final List<String> ODD_NAMES = List.of(
            "\ud800",
            "?",
            ".",
            "a.b",
            "\u001f",
            "MAIN",
            "🚀".repeat(255),
            "x".repeat(70_000),
            "00000000-0000-7000-8000-000000000000");

    private Awkward() {}

    public static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 40));
    }

    public static long number(Random random) {
        return NUMBERS[random.nextInt(NUMBERS.length)];
    }

    public static String text(Random random) {
        return pick(TEXTS, random);
    }

    /** Mostly one of a few sound ones, so that requests meet what earlier ones made. */
    public static String name(Random random) {
        return switch (random.nextInt(8)) {
            case 0 -> text(random);
            case 1 -> pick(ODD_NAMES, random);
            default -> pick(List.of("ns", "a", "b"), random);
        };
    }

    public static <T> T pick(List<T> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** With no fault, an unknown outcome means that the command met a bug. */
    public static void landsOrIsRefused(Runnable request) {
        try {
            request.run();
        } catch (RequestException refusal) {
            assertThat(refusal.failure()).as(refusal.getMessage()).isNotEqualTo(Failure.UNKNOWN);
        }
    }
}
