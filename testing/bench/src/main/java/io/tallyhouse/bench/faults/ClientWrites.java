package io.tallyhouse.bench.faults;

import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.bench.load.Fleet;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.Zipf;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.http.Timeouts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Uploads and commits by the Java client with its defaults, so that its choice of nodes and its resends count. Each write
 * begins when it is due, and is timed from then.
 */
final class ClientWrites implements AutoCloseable {
    /** @param nanos negative if the client gave up */
    record Write(int table, int shard, long dueNanos, long uploadNanos, long nanos) {}

    private final List<Tallyhouse> clients = new ArrayList<>();
    private final Workload workload;
    private final Fleet fleet;
    private final ClientLanes lanes;
    private final List<Table> tables;
    private final RunClock clock;
    private final Queue<Write> writes = new ConcurrentLinkedQueue<>();
    private final Set<String> failures = ConcurrentHashMap.newKeySet();
    private final Thread sender;
    private volatile boolean stopped;

    ClientWrites(Target target, Workload workload) {
        this.workload = workload;
        fleet = Fleet.create(target, workload, Map.of());
        lanes = new ClientLanes(workload.rate(), fleet.tables().size());
        Map<Integer, List<Integer>> shares =
                IntStream.range(0, fleet.tables().size()).boxed().collect(Collectors.groupingBy(lanes::of));
        Map<Integer, Table> opened = new TreeMap<>();
        for (List<Integer> share : shares.values()) {
            clients.add(Tallyhouse.connect(target.urls(), Timeouts.DEFAULT, target.trust()));
            List<Table> reopened =
                    target.reopen(share.stream().map(fleet.tables()::get).toList(), clients.getLast());
            Streams.forEachPair(share.stream(), reopened.stream(), opened::put);
        }
        tables = List.copyOf(opened.values());
        tables.forEach(table -> table.storage().keys());
        clock = RunClock.startingSoon(workload);
        sender = Thread.ofPlatform().name("client-writes").start(this::send);
    }

    RunClock clock() {
        return clock;
    }

    List<Table> tables() {
        return tables;
    }

    /** Waits for the writes that have begun, and returns all. */
    List<Write> stop() {
        stopped = true;
        Uninterruptibles.joinUninterruptibly(sender);
        return List.copyOf(writes);
    }

    /** Why the client gave writes up, and which tables lack acknowledged rows or have more than were sent. */
    List<String> problems() {
        List<String> problems = new ArrayList<>(failures);
        stop().stream().collect(Collectors.groupingBy(Write::table)).forEach((table, sent) -> {
            long acknowledged =
                    sent.stream().filter(write -> write.nanos() >= 0).count();
            long rows = tables.get(table).statistics().totalRecords();
            if (rows < acknowledged * workload.rowsPerFile() || rows > (long) sent.size() * workload.rowsPerFile()) {
                problems.add("table %d has %d rows after %d writes, of which %d were acknowledged"
                        .formatted(table, rows, sent.size(), acknowledged));
            }
        });
        return problems;
    }

    @Override
    public void close() {
        stop();
        clients.forEach(Tallyhouse::close);
    }

    private void send() {
        SplittableRandom random = new SplittableRandom(workload.seed());
        Zipf choice = new Zipf(tables.size(), workload.skew());
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            long nextNanos = 0;
            for (int serial = 0; !stopped; serial++) {
                double warmth = Math.clamp((nextNanos + 1.0) / workload.warmUpNanos() * 2, 0.05, 1);
                nextNanos += (long) (1e9 * random.nextExponential() / workload.rate() / warmth);
                long dueNanos = nextNanos;
                int table = choice.draw(random);
                EventFile file = new EventFile(
                        serial, 1000 * System.currentTimeMillis(), workload.columnsOf(table), workload.rowsPerFile());
                clock.awaitUnlessPast(dueNanos);
                threads.execute(() -> write(table, file, dueNanos));
            }
        } catch (InterruptedException told) {
            Thread.currentThread().interrupt();
        }
    }

    private void write(int index, EventFile file, long dueNanos) {
        Table table = tables.get(index);
        long uploadNanos = -1;
        long nanos = -1;
        try {
            byte[] parquet = file.parquet();
            table.storage().put(file.location(table.location()), parquet);
            uploadNanos = clock.elapsedNanos() - dueNanos;
            table.commit(Commit.append(List.of(file.dataFile(table.location(), parquet.length, table.spec()))));
            nanos = clock.elapsedNanos() - dueNanos;
        } catch (RuntimeException failed) {
            failures.add("a write failed: " + failed.getMessage());
        }
        writes.add(new Write(index, fleet.tables().get(index).shard(), dueNanos, uploadNanos, nanos));
    }
}
