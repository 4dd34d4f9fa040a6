package io.tallyhouse.replication.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Stoppage;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.ReplicationSettings;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.log.GroupLog;
import io.tallyhouse.replication.log.SharedLog;
import io.tallyhouse.replication.log.UnreadableLogException;
import io.tallyhouse.replication.platform.Disk;
import io.tallyhouse.replication.platform.Messages;
import io.tallyhouse.replication.platform.Platform;
import io.tallyhouse.replication.raft.FullDisks;
import io.tallyhouse.replication.raft.GroupContext;
import io.tallyhouse.replication.raft.LeaderReplies;
import io.tallyhouse.replication.raft.RaftGroup;
import io.tallyhouse.replication.raft.Rounds;
import io.tallyhouse.replication.raft.WallClock;
import io.tallyhouse.replication.rows.Databases;
import io.tallyhouse.replication.rows.RowStore;
import io.tallyhouse.replication.wire.CopyRequest;
import io.tallyhouse.replication.wire.Envelope;
import io.tallyhouse.replication.wire.LeaderRequest;
import io.tallyhouse.replication.wire.Probe;
import io.tallyhouse.replication.wire.ReplicaState;
import io.tallyhouse.replication.wire.RowChanges;
import io.tallyhouse.replication.wire.Standing;
import io.tallyhouse.runtime.ErasureTime;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas that this node hosts, and the log and memory that they share. */
public final class LocalReplicas implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LocalReplicas.class);
    private static final Duration TIDY_PERIOD = Duration.ofMillis(500);
    private static final Duration RETIRE_RETRY = Duration.ofSeconds(10);
    private static final long NO_GROUPS_IDENTITY = -1;

    private final Map<Integer, Replica> replicas = new ConcurrentHashMap<>();
    private final Map<Integer, CompletableFuture<?>> retirements = new HashMap<>();
    private final Set<Integer> haveRun = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Long> identities = new ConcurrentHashMap<>();
    private final Path directory;
    private final Transport transport;
    private final Platform platform;
    private final MeterRegistry metrics;
    private final Duration leaderTimeout;
    private final WallClock wallClock;
    private final FullDisks disks;
    private final Rounds rounds;
    private final DiskWatch diskWatch;
    private final Eraser eraser;
    private final CopyPace pace;
    private final SharedLog log;
    private final Databases databases;

    public LocalReplicas(
            Path directory,
            Transport transport,
            Settings settings,
            Platform platform,
            Databases databases,
            MeterRegistry metrics)
            throws IOException {
        this.directory = directory;
        this.transport = transport;
        this.platform = platform;
        this.metrics = metrics;
        this.leaderTimeout = settings.get(ReplicationSettings.LEADER_TIMEOUT);
        this.wallClock = new WallClock(platform);
        this.pace = new CopyPace(settings.get(ReplicationSettings.COPY_BYTES_PER_SECOND), platform::nanoTime);
        Disk.createDirectories(directory);
        Disk.createDirectories(directory.resolve("groups"));
        this.databases = databases;
        this.log = openLog(settings);
        this.disks = new FullDisks(transport, platform);
        this.rounds = new Rounds(settings, platform.loop(Groups.ROOT), platform::nanoTime);
        this.diskWatch = new DiskWatch(
                Files.getFileStore(directory),
                settings.get(ReplicationSettings.RESERVED_BYTES),
                log,
                disks,
                platform,
                this::tellPeersOfFullDisk);
        this.eraser = new Eraser(
                replicas.values(),
                this::isDrained,
                logDirectory(),
                GroupDirectory.abandoned(directory.resolve("groups")),
                settings.get(ErasureTime.LIMIT),
                diskWatch,
                platform);
    }

    public void start() {
        transport.onMessage(Service.RAFT, (node, bytes) -> {
            Envelope envelope = Messages.parse(Envelope.parser(), bytes);
            if (envelope.hasDiskFull()) {
                disks.heardFrom(node, envelope);
            } else if (!log.isFailing()) {
                find(envelope.getGroup()).ifPresent(replica -> replica.receive(node, envelope, bytes.size()));
            }
        });
        transport.onMessage(Service.SHARED_ROWS, (_, bytes) -> {
            RowChanges changes = Messages.parse(RowChanges.parser(), bytes);
            find(changes.getGroup()).flatMap(Replica::raft).ifPresent(raft -> raft.offer(changes));
        });
        transport.onCall(Service.RAFT, (node, bytes) -> {
            Probe probe = Messages.parse(Probe.parser(), bytes);
            return with(probe.getGroup(), replica -> replica.answer(node, probe).thenApply(Standing::toByteString));
        });
        transport.onCall(Service.CHECKPOINT, (node, bytes) -> {
            CopyRequest request = Messages.parse(CopyRequest.parser(), bytes);
            return with(request.getGroup(), replica -> replica.serveCopy(node, request));
        });
        diskWatch.watch();
        metrics.gauge("replication.disk.full", disks, known -> known.ownIsFull() ? 1 : 0);
        metrics.gauge("replication.disk.failing", log, shared -> shared.isFailing() ? 1 : 0);
        metrics.gauge("replication.groups.led", this, hosted -> hosted.led().size());
        metrics.gauge(
                "replication.groups.waiting",
                replicas,
                hosted -> hosted.values().stream()
                        .filter(replica -> replica.raft().isEmpty())
                        .count());
        metrics.gauge(
                "replication.groups.damaged",
                replicas,
                hosted -> hosted.values().stream().filter(Replica::isDamaged).count());
        metrics.gauge(
                "replication.rows.bytes",
                replicas,
                hosted -> hosted.values().stream().mapToLong(Replica::rowBytes).sum());
        tidyLater();
        new RowScrubber(replicas.values(), platform).start();
        eraser.eraseLater();
    }

    public boolean diskWasProvenCurrent() {
        return log.wasProvenCurrent();
    }

    public Optional<Replica> find(int group) {
        return Optional.ofNullable(replicas.get(group));
    }

    public <T> CompletableFuture<T> with(int group, Function<Replica, CompletableFuture<T>> task) {
        return find(group)
                .map(task)
                .orElseGet(() -> failedFuture(
                        Failure.UNAVAILABLE.because(transport.self() + " holds no replica of group " + group)));
    }

    /** The task runs on the group's loop. */
    public <T> CompletableFuture<T> withRows(int group, BiFunction<RowStore, StateMachine, CompletableFuture<T>> task) {
        return with(
                group,
                replica -> replica.inSession(session -> task.apply(
                        session.rows()
                                .orElseThrow(
                                        () -> Failure.UNAVAILABLE.because("this node has no rows of group " + group)),
                        session.machine())));
    }

    public Set<Integer> led() {
        return replicas.entrySet().stream()
                .filter(hosted ->
                        hosted.getValue().raft().filter(RaftGroup::leads).isPresent())
                .map(Map.Entry::getKey)
                .collect(Collectors.toUnmodifiableSet());
    }

    public synchronized void host(int group, List<String> nodes, StateMachine machine) {
        if (!replicas.containsKey(group)) {
            GroupContext context = new GroupContext(
                    group,
                    identity(group),
                    machine,
                    log.group(group),
                    transport,
                    platform,
                    wallClock,
                    disks,
                    rounds,
                    leaderTimeout,
                    metrics);
            Replica replica = new Replica(
                    context,
                    nodes,
                    () -> haveRun.contains(group),
                    directory(group),
                    databases,
                    pace,
                    retirement(group));
            replicas.put(group, replica);
            replica.start();
        }
    }

    public void forbidFounding(int group) {
        haveRun.add(group);
    }

    public void identify(int group, long identity) {
        identities.put(group, identity);
    }

    public long identity(int group) {
        return identities.getOrDefault(group, 0L);
    }

    public boolean isMeantBy(LeaderRequest request) {
        return request.getGroupIdentity() == 0 || request.getGroupIdentity() == identity(request.getGroup());
    }

    public Set<Integer> stored() {
        try {
            return Disk.list(directory.resolve("groups")).stream()
                    .flatMap(group ->
                            Stream.ofNullable(Ints.tryParse(group.getFileName().toString())))
                    .collect(Collectors.toSet());
        } catch (IOException problem) {
            throw Failure.UNAVAILABLE.because("cannot list the groups' directories: " + problem.getMessage(), problem);
        }
    }

    public synchronized void forget(int group) {
        haveRun.remove(group);
        Replica replica = replicas.remove(group);
        if (replica != null) {
            retirements.put(group, replica.close());
        }
    }

    public synchronized void abandon(int group) {
        identify(group, NO_GROUPS_IDENTITY);
        retire(group);
    }

    public synchronized void retire(int group) {
        long identity = identity(group);
        Replica replica = replicas.remove(group);
        CompletableFuture<?> stopped = replica == null ? retirement(group) : replica.close();
        retirements.put(
                group,
                stopped.thenCompose(_ -> Disk.submit(platform.disk(), () -> {
                            erase(group, identity);
                            return true;
                        }))
                        .exceptionally(problem -> {
                            LOG.warn(
                                    "Could not delete the rows of group {}, and will try again: {}",
                                    group,
                                    problem.toString());
                            platform.loop(group).schedule(() -> retireIfUnhosted(group), RETIRE_RETRY);
                            return false;
                        }));
    }

    /** A node that has yet to read its map has no replicas either. */
    private boolean isDrained() {
        synchronized (this) {
            if (retirements.isEmpty()) {
                return false;
            }
        }
        try {
            return Disk.list(directory.resolve("groups")).isEmpty();
        } catch (IOException problem) {
            LOG.debug("Could not list the groups' directories", problem);
            return false;
        }
    }

    public List<Stoppage> stoppages() {
        return new TreeMap<>(replicas)
                .values().stream()
                        .flatMap(replica -> replica.stoppage().stream())
                        .toList();
    }

    /** Completes once no group that this node is one of two voters of has a third on its way back. */
    public CompletableFuture<Void> awaitReadmissions() {
        return CompletableFuture.allOf(replicas.values().stream()
                .map(replica -> replica.departure().awaitReadmission().exceptionally(_ -> null))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Hands over what this node leads, so that stopping it fails no command. */
    public CompletableFuture<Void> resign() {
        return CompletableFuture.allOf(replicas.values().stream()
                .map(replica -> replica.departure().resign().exceptionally(_ -> LeaderReplies.DONE))
                .toArray(CompletableFuture<?>[]::new));
    }

    public synchronized CompletableFuture<Void> stop() {
        return CompletableFuture.allOf(
                Stream.concat(replicas.values().stream().map(Replica::close), retirements.values().stream())
                        .toArray(CompletableFuture<?>[]::new));
    }

    /** After {@link #stop}, and once the platform's threads are done. */
    @Override
    public void close() throws IOException {
        log.close();
        databases.close();
    }

    /** The log forgets the group first: rows without a log rejoin safely if a crash cuts this short. */
    private void erase(int group, long identity) throws IOException {
        GroupDirectory files = new GroupDirectory(directory(group), databases);
        GroupLog records = log.group(group);
        files.abandonUnlessOf(identity, records);
        if (Files.exists(directory(group))) {
            records.reset(ReplicaState.getDefaultInstance());
            records.syncNow();
            files.delete();
        }
    }

    private synchronized void retireIfUnhosted(int group) {
        if (!replicas.containsKey(group)) {
            retire(group);
        }
    }

    private CompletableFuture<?> retirement(int group) {
        return retirements.getOrDefault(group, completedFuture(true));
    }

    /** A log that cannot be read is given up only if other nodes have its commands. */
    private SharedLog openLog(Settings settings) throws IOException {
        Path path = logDirectory();
        try {
            return SharedLog.open(path, settings, platform, metrics);
        } catch (UnreadableLogException unreadable) {
            for (Path group : Disk.list(directory.resolve("groups"))) {
                if (new GroupDirectory(group, databases).showASoleVoter()) {
                    throw unreadable;
                }
            }
            LOG.error("Setting the damaged log {} aside; its replicas will rejoin their groups", path, unreadable);
            Disk.setAside(path);
            return SharedLog.open(path, settings, platform, metrics);
        }
    }

    private Path logDirectory() {
        return directory.resolve("log");
    }

    private Path directory(int group) {
        return directory.resolve("groups").resolve(Integer.toString(group));
    }

    private void tellPeersOfFullDisk() {
        ByteString news = disks.news().toByteString();
        replicas.values().stream()
                .flatMap(replica -> replica.nodes().stream())
                .filter(node -> !node.equals(transport.self()))
                .distinct()
                .forEach(node -> transport.send(node, Service.RAFT, news));
    }

    private void tidyLater() {
        platform.loop(Groups.ROOT).schedule(() -> platform.disk().execute(this::tidy), TIDY_PERIOD);
    }

    /** Rows that fail a flush here are reopened, which needs room. So on a full disk none is tried. */
    private void tidy() {
        boolean hasRoom = !disks.ownIsFull();
        try {
            databases.tidy();
            for (Map.Entry<Integer, Replica> hosted : replicas.entrySet()) {
                hosted.getValue().tidy(hasRoom, log.awaitsFlush(hosted.getKey()));
            }
            if (hasRoom) {
                log.tidy();
                // Damaged rows may have to be mended from a peer that is far behind, and the log then has the rest.
                if (replicas.values().stream().noneMatch(Replica::isDamaged)) {
                    log.sealIfDue();
                }
            }
        } catch (IOException problem) {
            LOG.warn("Could not shorten the shared log: {}", problem.toString());
        } catch (RuntimeException problem) {
            LOG.error("Could not shorten the shared log", problem);
        }
        tidyLater();
    }
}
