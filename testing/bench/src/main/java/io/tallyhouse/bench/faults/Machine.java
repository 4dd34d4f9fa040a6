package io.tallyhouse.bench.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tallyhouse.cli.local.ClusterFile;
import io.tallyhouse.cli.local.LocalCluster;
import io.tallyhouse.client.ClusterStatus;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One node's process and disk. */
public final class Machine {
    private static final Pattern DAMAGEABLE = Pattern.compile("store/(packs|files|redo)/.*|store/index/.*\\.log"
            + "|replicas/log/.*\\.log|replicas/groups/[^/]*/rows/.*\\.sst");
    private static final int DAMAGED_FILES = 4;
    private static final int DAMAGED_BYTES = 16;

    private final LocalCluster cluster;
    private final ClusterFile.Entry entry;
    private final Path disk;

    public Machine(LocalCluster cluster, ClusterFile.Entry entry) {
        this.cluster = cluster;
        this.entry = entry;
        this.disk = Path.of(entry.dir());
    }

    public String id() {
        return entry.id();
    }

    public URI url() {
        return entry.url();
    }

    public Path configFile() {
        return beside(".properties");
    }

    public Path logFile() {
        return beside(".log");
    }

    public boolean isUp() {
        return cluster.process(id()).isPresent();
    }

    Set<Integer> shardsLed(ClusterStatus status) {
        return status.shards().stream()
                .filter(shard -> id().equals(shard.leader()))
                .map(ClusterStatus.Shard::id)
                .collect(Collectors.toSet());
    }

    /** From the next start. */
    public Impairments impair() throws IOException {
        return Impairments.install(cluster, entry);
    }

    public void start() throws IOException {
        cluster.start(id());
    }

    public void kill() {
        end(ProcessHandle::destroyForcibly);
    }

    public void stop() {
        end(ProcessHandle::destroy);
    }

    /** The node can then no longer prove its disk current. Writes that it had not synced are not lost. */
    public void forgetMarks() throws IOException {
        LocalCluster.forgetMarks(entry);
    }

    public void signal(String name) throws IOException {
        Optional<ProcessHandle> process = cluster.process(id());
        if (process.isPresent()) {
            run("sh", "-c", "kill -" + name + " " + process.get().pid());
        }
    }

    /** Until the result is closed, the node runs for a tenth of each period. */
    public Throttle throttle(Duration period) throws IOException {
        return new Throttle(cluster.process(id()).orElseThrow(), period);
    }

    public void emptyDisk() throws IOException {
        MoreFiles.deleteRecursively(disk, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    /** An empty disk, without the work of deleting the old one. */
    public void setDiskAside() throws IOException {
        Files.move(disk, beside(".saved"));
    }

    public void saveDisk() throws IOException {
        run("cp", "-Rp", disk.toString(), beside(".saved").toString());
    }

    public void rollBackDisk() throws IOException {
        emptyDisk();
        Files.move(beside(".saved"), disk);
    }

    /** Overwrites a few bytes of some packs, large objects, logs or files of rows. */
    public void damageDisk(Random random) throws IOException {
        List<Path> files;
        try (Stream<Path> tree = Files.walk(disk)) {
            files = tree.filter(file ->
                            DAMAGEABLE.matcher(disk.relativize(file).toString()).matches())
                    .filter(file -> Files.isRegularFile(file) && file.toFile().length() > DAMAGED_BYTES)
                    .sorted()
                    .toList();
        }
        List<List<Path>> kinds = List.copyOf(files.stream()
                .collect(groupingBy(file -> disk.relativize(file).getName(1), TreeMap::new, Collectors.toList()))
                .values());
        for (int count = 0; count < DAMAGED_FILES; count++) {
            List<Path> kind = kinds.get(random.nextInt(kinds.size()));
            byte[] noise = new byte[DAMAGED_BYTES];
            random.nextBytes(noise);
            try (RandomAccessFile file =
                    new RandomAccessFile(kind.get(random.nextInt(kind.size())).toFile(), "rw")) {
                // A log segment is longer than what has been written to it, so early bytes are favoured.
                file.seek((long) (Math.pow(random.nextDouble(), 3) * (file.length() - DAMAGED_BYTES)));
                file.write(noise);
            }
        }
    }

    @Override
    public String toString() {
        return id();
    }

    private void end(Consumer<ProcessHandle> how) {
        cluster.process(id()).ifPresent(process -> {
            how.accept(process);
            process.onExit().join();
        });
        while (isUp()) {
            Thread.onSpinWait();
        }
    }

    private Path beside(String suffix) {
        return disk.resolveSibling(id() + suffix);
    }

    static void run(String... command) throws IOException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(String.join(" ", command) + " failed: " + output);
        }
    }
}
