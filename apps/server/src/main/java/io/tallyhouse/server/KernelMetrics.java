package io.tallyhouse.server;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** What a node costs that only Linux can tell. The {@code machine} figures include other programs. */
final class KernelMetrics {
    private static final Splitter FIELDS = Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();
    private static final double TICKS_PER_SECOND = 100;
    private static final int SECTOR_BYTES = 512;

    // Fields of /proc/PID/stat, counted from the one after the name. Each is user time, and the next is system time.
    private static final int OWN_TICKS = 11;
    private static final int REAPED_TICKS = 13;

    // Of the first line of /proc/stat, which sums all cores.
    private static final int STOLEN_TICKS = 8;

    // Fields of /sys/block/DISK/stat.
    private static final int SECTORS_WRITTEN = 6;
    private static final int FLUSHES = 15;

    private KernelMetrics() {}

    static void register(MeterRegistry metrics, String host) {
        counter(metrics, "process.children.cpu.seconds", () -> childrenTicks() / TICKS_PER_SECOND);
        Gauge.builder("process.resident.bytes", KernelMetrics::residentBytes).register(metrics);
        counter(
                metrics,
                "machine.cpu.stolen.seconds",
                () -> field(Path.of("/proc/stat"), STOLEN_TICKS) / TICKS_PER_SECOND);
        counter(metrics, "machine.sent.packets", () -> sentPackets(host));
        counter(metrics, "machine.disk.flushes", () -> overDisks(FLUSHES));
        counter(metrics, "machine.disk.written.bytes", () -> SECTOR_BYTES * overDisks(SECTORS_WRITTEN));
    }

    private static double residentBytes() {
        try (Stream<String> status = Files.lines(Path.of("/proc/self/status"))) {
            return status.filter(line -> line.startsWith("VmRSS:"))
                    .mapToLong(line -> Long.parseLong(FIELDS.splitToList(line).get(1)) << 10)
                    .sum();
        } catch (IOException unreadable) {
            return Double.NaN;
        }
    }

    private static void counter(MeterRegistry metrics, String name, Callable<? extends Number> read) {
        // A counter holds its object weakly, and the registry is one that lasts.
        FunctionCounter.builder(name, metrics, _ -> {
                    try {
                        return read.call().doubleValue();
                    } catch (Exception unreadable) {
                        return Double.NaN;
                    }
                })
                .register(metrics);
    }

    /** Of all descendants, living and exited. One that exits meanwhile moves between the two, so count again. */
    private static long childrenTicks() {
        ProcessHandle self = ProcessHandle.current();
        while (true) {
            long exited = ticks(self, REAPED_TICKS);
            long living = self.descendants()
                    .mapToLong(child -> ticks(child, OWN_TICKS) + ticks(child, REAPED_TICKS))
                    .sum();
            if (exited == ticks(self, REAPED_TICKS)) {
                return exited + living;
            }
        }
    }

    private static long ticks(ProcessHandle process, int field) {
        try {
            String stat = Files.readString(Path.of("/proc", Long.toString(process.pid()), "stat"));
            List<String> fields = FIELDS.splitToList(stat.substring(stat.lastIndexOf(')') + 1));
            return Long.parseLong(fields.get(field)) + Long.parseLong(fields.get(field + 1));
        } catch (IOException exited) {
            return 0;
        }
    }

    /** On the one interface that has the node's address, since a tunnel's packets would otherwise count twice. */
    private static double sentPackets(String host) throws IOException {
        NetworkInterface used = NetworkInterface.getByInetAddress(InetAddress.getByName(host));
        return used == null ? Double.NaN : field(Path.of("/sys/class/net", used.getName(), "statistics/tx_packets"), 0);
    }

    /** Leaves out loop devices and the like, whose work reaches a real disk too. */
    private static long overDisks(int field) throws IOException {
        try (Stream<Path> devices = Files.list(Path.of("/sys/block"))) {
            long sum = 0;
            for (Path disk : devices.filter(device -> Files.exists(device.resolve("device")))
                    .toList()) {
                sum += field(disk.resolve("stat"), field);
            }
            return sum;
        }
    }

    private static long field(Path file, int index) throws IOException {
        return Long.parseLong(FIELDS.splitToList(Files.readString(file)).get(index));
    }
}
