package io.tallyhouse.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.model.Futures;
import io.tallyhouse.runtime.DiskMark;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.disk.Blocks;
import io.tallyhouse.store.disk.LocalCopies;
import io.tallyhouse.store.disk.PackCompactor;
import io.tallyhouse.store.disk.RecentVotes;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.disk.Syncer;
import io.tallyhouse.store.format.Payload;
import io.tallyhouse.store.format.Proposal;
import io.tallyhouse.store.format.Read;
import io.tallyhouse.store.format.Write;
import io.tallyhouse.store.repair.Acknowledgements;
import io.tallyhouse.store.repair.TombstoneSweeper;
import io.tallyhouse.transport.InProcessNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Counts what one holder's disk spends on a 1 KB object that is uploaded, followed by two partners, read, deleted and
 * purged. Arguments: a directory, the idle rows to fill it with, uploads a second, and the seconds to count. Linux only.
 */
final class DiskBenchmark {
    private static final int FILES_PER_TURN = 22;
    private static final int LIFE_SECONDS = 30;
    private static final Duration PAUSE = Duration.ofMillis(500);

    private record Turn(long dueNanos, List<Read> objects) {}

    private final Random random = new Random();
    private final List<String> tables =
            Stream.generate(() -> UUID.randomUUID() + "/data/").limit(1_000).toList();
    private final Queue<Turn> unread = new ConcurrentLinkedQueue<>();
    private final Queue<Turn> undeleted = new ConcurrentLinkedQueue<>();
    private final Set<Long> batches = ConcurrentHashMap.newKeySet();
    private final AtomicLong uploads = new AtomicLong();
    private final AtomicLong deletes = new AtomicLong();
    private final Acknowledgements acknowledgements = new Acknowledgements(() -> Set.of("b"));
    private final Coordinator coordinator = Coordinator.create(
            new InProcessNetwork().join("a"),
            Placement.following(new TestMap(List.of("a"), List.of(List.of("a")))),
            Settings.DEFAULTS,
            InstantSource.system());
    private final StoreDisk disk;
    private final LocalCopies copies;
    private long followed;

    private DiskBenchmark(Path directory) {
        disk = StoreDisk.open(directory, false, coordinator, Settings.DEFAULTS, Syncer.REAL);
        copies = new LocalCopies(disk, new SimpleMeterRegistry());
    }

    static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        DiskBenchmark benchmark = new DiskBenchmark(directory);
        try (StoreDisk _ = benchmark.disk;
                Jobs jobs = new Jobs()) {
            benchmark.fill(Long.parseLong(arguments[1]));
            if (Integer.parseInt(arguments[2]) > 0) {
                benchmark.start(jobs, Integer.parseInt(arguments[2]));
                sleep(LIFE_SECONDS + 15);
                benchmark.count(Integer.parseInt(arguments[3]));
            }
        } finally {
            Files.delete(DiskMark.fileFor(directory));
        }
    }

    private void fill(long rows) {
        disk.writer().commit(batch -> batch.state().setRecovering(false));
        while (disk.index().state().getObjects() < rows) {
            String table = UUID.randomUUID() + "/data/";
            List<Proposal> idle =
                    Stream.generate(() -> upload(table, 0)).limit(1_000).toList();
            disk.writer().commit(batch -> idle.forEach(each -> batch.vote(1, each)));
        }
        followed = disk.index().state().getLastSequence();
    }

    private void start(Jobs jobs, int perSecond) {
        jobs.repeat("checkpoint", Duration.ofMillis(100), disk.log()::keepUp);
        jobs.repeat("filter", PAUSE, disk.index()::renewFilterIfDue);
        jobs.repeat("upload", PAUSE, () -> keepUploading(perSecond));
        jobs.repeat("read", Duration.ofMillis(50), this::read);
        jobs.repeat("delete", Duration.ofMillis(50), this::delete);
        jobs.repeat("follow", PAUSE, this::follow);
        jobs.repeat("purge", PAUSE, new TombstoneSweeper(disk, acknowledgements)::purgeTombstones);
        jobs.repeat(
                "compact", PAUSE, new PackCompactor(disk, copies, coordinator.clock(), Duration.ofDays(1))::compactAll);
    }

    private void keepUploading(int perSecond) {
        Map<String, List<Read>> waiting = new TreeMap<>();
        for (long dueNanos = System.nanoTime(); !Thread.currentThread().isInterrupted(); ) {
            dueNanos += (long) (random.nextExponential() * 1e9 / perSecond);
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            String table = tables.get(random.nextInt(tables.size()));
            Proposal upload = upload(table, 1_000);
            if (disk.index().rowInMemory(upload.getKey()) == null) {
                assertThat(disk.index().row(upload.getKey()).hasVote()).isFalse();
            }
            long ballot = coordinator.ballots().next();
            CompletableFuture<Void> stored = disk.writer()
                    .submit(1_000, batch -> batch.vote(ballot, upload))
                    .thenAccept(state -> {
                        batches.add(state.getStamp());
                        uploads.incrementAndGet();
                    });
            List<Read> turn = waiting.computeIfAbsent(table, _ -> new ArrayList<>());
            turn.add(Read.newBuilder()
                    .setKey(upload.getKey())
                    .setWriteId(upload.getWrite().getId())
                    .setBlockCount(1)
                    .build());
            if (turn.size() == FILES_PER_TURN) {
                waiting.remove(table);
                var _ = stored.thenRun(() -> unread.add(new Turn(System.nanoTime() + 3_000_000_000L, turn)));
            }
        }
    }

    private Proposal upload(String table, int size) {
        String key = table + new UUID(random.nextLong(), random.nextLong()) + ".parquet";
        byte[] bytes = StoreCluster.bytes(1, size);
        ByteString hash =
                ByteString.copyFrom(Hashing.sha256().hashUnencodedChars(key).asBytes());
        return Proposal.newBuilder()
                .setKey(key)
                .setWrite(Write.newBuilder()
                        .setId(random.nextLong())
                        .setSize(size)
                        .setWrittenAtMs(System.currentTimeMillis())
                        .setSha256(hash)
                        .setMd5(hash.substring(16)))
                .setPayload(Payload.newBuilder().setBlocks(Blocks.frame(key, 0, bytes)))
                .build();
    }

    /** Each object is read from one of its three holders. */
    private void read() {
        while (isDue(unread)) {
            List<Read> objects = unread.remove().objects();
            if (Math.floorMod(objects.getFirst().getWriteId(), 3) == 0) {
                assertThat(copies.readAll(objects)).noneMatch(ByteString::isEmpty);
            }
            undeleted.add(new Turn(System.nanoTime() + LIFE_SECONDS * 1_000_000_000L, objects));
        }
    }

    private void delete() {
        List<String> keys = new ArrayList<>();
        while (isDue(undeleted)) {
            keys.addAll(Lists.transform(undeleted.remove().objects(), Read::getKey));
        }
        assertThat(disk.index().rows(keys)).allMatch(row -> row.getVote().getHeld());
        long ballot = coordinator.ballots().next();
        batches.add(Futures.await(disk.writer()
                        .submit(
                                0,
                                batch -> keys.forEach(key -> batch.vote(
                                        ballot,
                                        Proposal.newBuilder().setKey(key).build()))))
                .getStamp());
        deletes.addAndGet(keys.size());
    }

    /** Serves its fingerprints twice and looks up two partners', which are the same. */
    private void follow() {
        long through = coordinator.ballots().next() - PAUSE.toNanos();
        RecentVotes recent = disk.index().recentVotes();
        for (int partner = 0; partner < 2; partner++) {
            recent.between(followed, through, _ -> true)
                    .ifPresent(votes -> assertThat(votes.getHashesList()).allMatch(recent::has));
        }
        acknowledgements.record("b", followed, through);
        followed = Math.max(followed, through);
    }

    private void count(int seconds) throws IOException {
        Map<String, Long> before = counts();
        sleep(seconds);
        Map<String, Long> after = counts();
        after.replaceAll((name, count) -> count - before.getOrDefault(name, 0L));
        long objects = after.get("uploads");
        System.out.printf(
                "%,d uploads a second, and %,d tombstones are left. For each upload:%n",
                objects / seconds, disk.index().state().getTombstones());
        after.forEach((name, count) -> {
            if (count > objects / 100) {
                System.out.printf("%-24s %9.2f%n", name, (double) count / objects);
            }
        });
    }

    private Map<String, Long> counts() throws IOException {
        Map<String, Long> counts = new TreeMap<>(
                Map.of("uploads", uploads.get(), "deletes", deletes.get(), "batches", (long) batches.size()));
        counts.put("bytes written", field(Path.of("/proc/self/io"), 1, 1));
        for (Path thread : MoreFiles.listFiles(Path.of("/proc/self/task"))) {
            String name = Files.readString(thread.resolve("comm")).strip();
            if (name.startsWith("store-") || name.startsWith("rocksdb")) {
                counts.merge("us, " + name, field(thread.resolve("schedstat"), 0, 0) / 1_000, Long::sum);
            }
        }
        counts.put(
                "us, whole process",
                ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1_000);
        return counts;
    }

    private static long field(Path file, int line, int column) throws IOException {
        return Long.parseLong(Files.readAllLines(file).get(line).split(" ", -1)[column]);
    }

    private static boolean isDue(Queue<Turn> turns) {
        Turn first = turns.peek();
        return first != null && first.dueNanos() - System.nanoTime() < 0;
    }

    private static void sleep(int seconds) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(seconds));
    }
}
