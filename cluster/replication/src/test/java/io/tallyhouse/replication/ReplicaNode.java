package io.tallyhouse.replication;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.replication.export.ReplicaDigests;
import io.tallyhouse.replication.platform.Disk;
import io.tallyhouse.replication.rows.RocksTuning;
import io.tallyhouse.runtime.DiskMark;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.transport.InProcessNetwork;
import io.tallyhouse.transport.Service;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One node of a {@link ReplicaCluster}: a real directory, and the service while it runs. */
final class ReplicaNode {
    final String id;
    final Path directory;
    private final InProcessNetwork network;
    /** For the next start. */
    Settings settings;

    private volatile ReplicationService service;
    private boolean running;
    FaultyPlatform platform;
    MeterRegistry metrics;
    /** Probes and other calls still get through. */
    volatile boolean losesRaftMessages;

    volatile boolean losesSharedRows;

    volatile Predicate<ByteString> loses = _ -> false;

    /** Its state machines take this long for each command. */
    volatile Duration commandDelay = Duration.ZERO;

    /** A crash is acted out by copying the files, so only {@link #restoreBackup} changes it. */
    private long filesId = 1;

    ReplicaNode(String id, Path directory, InProcessNetwork network, Settings settings) {
        this.id = id;
        this.directory = directory;
        this.network = network;
        this.settings = settings;
    }

    void start() {
        platform = new FaultyPlatform(settings, filesId);
        metrics = new SimpleMeterRegistry();
        service = ReplicationService.start(
                directory,
                new LossyTransport(network.join(id), this::losesMessage),
                settings,
                metrics,
                platform,
                new RocksTuning(settings, metrics));
        running = true;
        losesRaftMessages = false;
    }

    private boolean losesMessage(Service kind, ByteString message) {
        return kind == Service.SHARED_ROWS ? losesSharedRows : losesRaftMessages || loses.test(message);
    }

    void beforeCommand() {
        Uninterruptibles.sleepUninterruptibly(commandDelay);
    }

    /** In its own replica, whether it has run them or taken its leader's rows. A short stall fails one reading. */
    void awaitCommandsInRows(long count) {
        ReplicaCluster.eventually().ignoreExceptions().until(this::commandsInRows, found -> found == count);
    }

    private long commandsInRows() {
        return LedgerMachine.Receipt.of(((ReplicaDigests.EachReplica) groups())
                        .ask(id, ReplicaCluster.GROUP, ByteString.EMPTY)
                        .join())
                .number();
    }

    boolean isRunning() {
        return running;
    }

    Groups groups() {
        return service.groups();
    }

    Replicas replicas() {
        return service.replicas();
    }

    double count(String counter) {
        return metrics.counter("replication." + counter).count();
    }

    long entriesMade() {
        return metrics.summary("replication.entry.commands").count();
    }

    double logBytes() {
        return metrics.get("replication.log.bytes").gauge().value();
    }

    double waitingGroups() {
        return metrics.get("replication.groups.waiting").gauge().value();
    }

    void stop() {
        if (running) {
            running = false;
            resume();
            service.close();
            network.leave(id);
        }
    }

    void pause() {
        platform.loops.shut();
        platform.applies.shut();
        platform.syncs.shut();
    }

    void resume() {
        platform.syncDelay = Duration.ZERO;
        platform.syncs.open();
        platform.applies.open();
        platform.reads.open();
        commandDelay = Duration.ZERO;
        platform.loops.open();
    }

    /** Loses unflushed rows and whatever was appended but not synced, and keeps the mark. */
    void crash() throws IOException {
        pause();
        network.leave(id);
        Path image = copyOfDisk();
        byte[] mark = Files.readAllBytes(mark());
        stop();
        restoreDisk(image);
        Files.write(mark(), mark);
    }

    void losePower() throws IOException {
        crash();
        Files.delete(mark());
    }

    /** Starts again if RocksDB's own threads, which no gate holds, changed the files meanwhile. */
    Path copyOfDisk() throws IOException {
        Path copy = Files.createTempDirectory(directory.getParent(), id + "-copy");
        while (true) {
            try {
                List<Path> files = files();
                Disk.deleteTree(copy);
                for (Path file : files) {
                    Files.copy(file, copy.resolve(directory.relativize(file).toString()));
                }
                if (files.equals(files())) {
                    return copy;
                }
            } catch (java.nio.file.NoSuchFileException | UncheckedIOException changed) {
                Thread.onSpinWait();
            }
        }
    }

    void restoreDisk(Path copy) throws IOException {
        wipe();
        Files.move(copy, directory);
    }

    /** File by file, and on a machine that has rebooted. */
    void restoreBackup(Path copy) throws IOException {
        restoreDisk(copy);
        Files.deleteIfExists(mark());
        filesId++;
    }

    void wipe() throws IOException {
        Disk.deleteTree(directory);
    }

    Path mark() {
        return DiskMark.fileFor(directory.resolve("log"));
    }

    /** In a table file it strikes the middle of the commands, which nothing reads unasked. */
    void damage(String fileEnding) throws IOException {
        for (Path file : files()) {
            if (file.toString().endsWith(fileEnding) && (fileEnding.equals("CURRENT") || Files.size(file) > 100_000)) {
                byte[] bytes = Files.readAllBytes(file);
                bytes[Math.min(bytes.length / 2, 50_000)] ^= 1;
                Files.write(file, bytes);
            }
        }
    }

    List<Path> files() throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.sorted().toList();
        }
    }
}
