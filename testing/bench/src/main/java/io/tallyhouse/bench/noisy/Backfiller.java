package io.tallyhouse.bench.noisy;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.LocalDate;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A tenant that posts a year of wide events at once, to several tables. */
record Backfiller(Offender owner, List<String> tables) {
    private static final int TABLES = 8;
    private static final int COLUMNS = 150;
    private static final int DAYS = 365;
    private static final LocalDate FIRST_DAY = LocalDate.of(2020, 1, 1);

    static Backfiller of(Offender owner) {
        List<String> tables =
                IntStream.range(0, TABLES).mapToObj(_ -> owner.newName()).toList();
        tables.forEach(table -> owner.prepareEvents(table, events(1)));
        return new Backfiller(owner, tables);
    }

    /** As CSV, with at least one event. */
    static byte[] events(int bytes) {
        StringBuilder csv = new StringBuilder("at");
        IntStream.range(1, COLUMNS).forEach(column -> csv.append(",property_").append(column));
        SplittableRandom random = new SplittableRandom(bytes);
        for (int row = 0; row == 0 || csv.length() < bytes; row++) {
            csv.append('\n').append(FIRST_DAY.plusDays(row % DAYS)).append("T12:00:00Z");
            random.ints(COLUMNS - 1, 0, 1_000_000)
                    .forEach(value -> csv.append(',').append(value));
        }
        return csv.toString().getBytes(US_ASCII);
    }

    void start(Noise noise, byte[] events) {
        tables.forEach(table -> noise.repeat(
                Offence.BACKFILLS,
                1,
                () -> noise.count("backfill", owner.post(noise.driver(Offence.BACKFILLS), table, events))));
    }
}
