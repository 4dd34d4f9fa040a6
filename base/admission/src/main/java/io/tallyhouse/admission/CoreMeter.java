package io.tallyhouse.admission;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Splitter;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * How busy the cores are that this process may use. Its own CPU time shows when a quota is used up, and Linux's idle
 * time shows other programs on those cores; the JDK's figure for the machine ignores {@code taskset}. Not thread-safe.
 */
final class CoreMeter {
    private static final Splitter FIELDS = Splitter.on(' ');
    private static final long NANOS_PER_TICK = 10_000_000;
    private static final int IDLE = 4;
    private static final int IDLE_WHILE_A_DISK_WORKS = 5;

    private record Reading(long atNanos, long ownNanos, int allowedCores, long idleNanos) {}

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private Reading last = read();

    /** From 0 to 1, since the last call. */
    double busy() {
        Reading before = last;
        last = read();
        double elapsedNanos = (double) (last.atNanos() - before.atNanos());
        double own = (last.ownNanos() - before.ownNanos()) / elapsedNanos / system.getAvailableProcessors();
        double all = last.allowedCores() == 0
                ? 0
                : 1 - (last.idleNanos() - before.idleNanos()) / elapsedNanos / last.allowedCores();
        return Math.clamp(Math.max(own, all), 0, 1);
    }

    private Reading read() {
        long[] idleTicks = idleTicksByAllowedCore();
        return new Reading(
                System.nanoTime(),
                system.getProcessCpuTime(),
                idleTicks.length,
                LongStream.of(idleTicks).sum() * NANOS_PER_TICK);
    }

    /** Empty on other systems. */
    private static long[] idleTicksByAllowedCore() {
        try (Stream<String> status = Files.lines(Path.of("/proc/self/status"), US_ASCII);
                Stream<String> stat = Files.lines(Path.of("/proc/stat"), US_ASCII)) {
            BigInteger allowed = status.filter(line -> line.startsWith("Cpus_allowed:"))
                    .map(line -> new BigInteger(line.replaceAll("^\\S+|[,\\s]", ""), 16))
                    .findFirst()
                    .orElse(BigInteger.ZERO);
            return stat.skip(1)
                    .takeWhile(line -> line.startsWith("cpu"))
                    .map(FIELDS::splitToList)
                    .filter(core ->
                            allowed.testBit(Integer.parseInt(core.getFirst().substring("cpu".length()))))
                    .mapToLong(CoreMeter::idleTicks)
                    .toArray();
        } catch (IOException notLinux) {
            return new long[0];
        }
    }

    private static long idleTicks(List<String> core) {
        return Long.parseLong(core.get(IDLE)) + Long.parseLong(core.get(IDLE_WHILE_A_DISK_WORKS));
    }
}
