package io.tallyhouse.bench.load;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.tallyhouse.bench.http.Driver;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * Percentiles in which a miss counts as the longest wait that the generator allows.
 *
 * @param histogram of microseconds, in HdrHistogram's compressed form as Base64, so that reports can be added up
 */
public record Latency(
        long count,
        long misses,
        @JsonProperty("p50-ms") double p50Ms,
        @JsonProperty("p99-ms") double p99Ms,
        @JsonProperty("p99.9-ms") double p999Ms,
        double maxMs,
        String histogram) {

    /** A negative time is a miss. */
    public static Latency of(LongStream nanos) {
        Histogram micros = new Histogram(3);
        LongAdder misses = new LongAdder();
        nanos.forEach(time -> {
            misses.add(time < 0 ? 1 : 0);
            micros.recordValue((time < 0 ? Driver.PATIENCE.toNanos() : time) / 1000);
        });
        return of(micros, misses.sum());
    }

    public static Latency sum(Collection<Latency> parts) {
        Histogram micros = new Histogram(3);
        parts.forEach(part -> micros.add(part.decoded()));
        return of(micros, parts.stream().mapToLong(Latency::misses).sum());
    }

    public Latency plus(Latency other) {
        return sum(List.of(this, other));
    }

    private Histogram decoded() {
        try {
            return Histogram.fromString(histogram);
        } catch (DataFormatException damaged) {
            throw new IllegalArgumentException("a histogram is damaged", damaged);
        }
    }

    private static Latency of(Histogram micros, long misses) {
        ByteBuffer encoded = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
        int length = micros.encodeIntoCompressedByteBuffer(encoded);
        return new Latency(
                micros.getTotalCount(),
                misses,
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getValueAtPercentile(99.9) / 1e3,
                micros.getMaxValue() / 1e3,
                Base64.getEncoder().encodeToString(Arrays.copyOf(encoded.array(), length)));
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "p50 %.2f  p99 %.2f  p99.9 %.2f  max %.1f ms  (%,d, of which %,d missed)",
                p50Ms,
                p99Ms,
                p999Ms,
                maxMs,
                count,
                misses);
    }
}
