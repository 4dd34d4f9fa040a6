package io.tallyhouse.torture.fault;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tallyhouse.bench.faults.Machine;
import io.tallyhouse.catalog.client.shard.SplitMilestone;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Follows one split in the nodes' logs. Its steps are milliseconds apart, which is too close for polling the status. */
final class SplitWatch implements AutoCloseable {
    private static final Duration POLL = Duration.ofNanos(200_000);

    private final Map<InputStream, StringBuilder> logs = new HashMap<>();
    private final int parent;
    private final int child;
    private Optional<SplitMilestone> reached = Optional.empty();

    SplitWatch(List<Machine> nodes, int parent, int child) throws IOException {
        this.parent = parent;
        this.child = child;
        for (Machine node : nodes) {
            InputStream log = Files.newInputStream(node.logFile());
            logs.put(log, new StringBuilder());
            log.skipNBytes(log.available());
        }
    }

    /** A step whose reply is lost leaves no line, so a later one will do. */
    void await(SplitMilestone wanted, Duration patience) throws IOException {
        Instant latest = Instant.now().plus(patience);
        while (furthest().filter(milestone -> milestone.compareTo(wanted) >= 0).isEmpty()) {
            if (Instant.now().isAfter(latest)) {
                throw new IOException(
                        "the split of shard %d did not reach %s, but only %s".formatted(parent, wanted, reached));
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    Optional<SplitMilestone> furthest() throws IOException {
        for (Map.Entry<InputStream, StringBuilder> log : logs.entrySet()) {
            if (log.getKey().available() > 0) {
                StringBuilder unread =
                        log.getValue().append(new String(log.getKey().readAllBytes(), ISO_8859_1));
                Stream.of(SplitMilestone.values())
                        .filter(milestone -> unread.indexOf(milestone.line(parent, child)) >= 0)
                        .filter(milestone -> reached.isEmpty() || milestone.compareTo(reached.get()) > 0)
                        .forEach(milestone -> reached = Optional.of(milestone));
                unread.delete(0, unread.lastIndexOf("\n") + 1);
            }
        }
        return reached;
    }

    @Override
    public void close() throws IOException {
        for (InputStream log : logs.keySet()) {
            log.close();
        }
    }
}
