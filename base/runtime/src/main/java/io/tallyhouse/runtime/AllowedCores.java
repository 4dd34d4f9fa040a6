package io.tallyhouse.runtime;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The cores on which Linux lets this process run. */
public record AllowedCores(List<Integer> numbers) {
    private static final String ALLOWED = "Cpus_allowed_list:";
    private static final Duration TICK = Duration.ofMillis(10);

    // Fields of a core's line in /proc/stat.
    private static final int IDLE_TICKS = 4;
    private static final int IDLE_FOR_DISK_TICKS = 5;

    public static AllowedCores read() throws IOException {
        return parse(Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(ALLOWED))
                .findFirst()
                .orElseThrow(() -> new IOException("the kernel does not list this process's cores"))
                .substring(ALLOWED.length()));
    }

    /** Reads a list such as {@code 0-3,8}. */
    public static AllowedCores parse(String list) {
        List<Integer> cores = new ArrayList<>();
        for (String range : Splitter.on(',').trimResults().split(list)) {
            List<String> ends = Splitter.on('-').splitToList(range);
            IntStream.rangeClosed(Integer.parseInt(ends.getFirst()), Integer.parseInt(ends.getLast()))
                    .forEach(cores::add);
        }
        return new AllowedCores(cores);
    }

    /** How long they have had nothing to run, in all. */
    public Duration idleTime() throws IOException {
        return idleTimeIn(Files.readAllLines(Path.of("/proc/stat")));
    }

    Duration idleTimeIn(List<String> lines) {
        Set<String> names = numbers.stream().map(number -> "cpu" + number).collect(Collectors.toSet());
        return TICK.multipliedBy(lines.stream()
                .filter(line -> line.startsWith("cpu"))
                .map(Splitter.on(' ').omitEmptyStrings()::splitToList)
                .filter(fields -> names.contains(fields.getFirst()))
                .mapToLong(fields ->
                        Long.parseLong(fields.get(IDLE_TICKS)) + Long.parseLong(fields.get(IDLE_FOR_DISK_TICKS)))
                .sum());
    }
}
