package io.tallyhouse.replication.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Stoppage;
import io.tallyhouse.replication.platform.DamagedException;
import io.tallyhouse.replication.platform.Disk;
import io.tallyhouse.replication.raft.GroupContext;
import io.tallyhouse.replication.raft.RaftGroup;
import io.tallyhouse.replication.raft.RemovedException;
import io.tallyhouse.replication.rows.Databases;
import io.tallyhouse.replication.rows.RowStore;
import io.tallyhouse.replication.wire.CopyRequest;
import io.tallyhouse.replication.wire.Envelope;
import io.tallyhouse.replication.wire.Members;
import io.tallyhouse.replication.wire.Probe;
import io.tallyhouse.replication.wire.Standing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** This node's replica of one group, from hosting until it is closed: a series of {@link ReplicaSession}s. Thread-safe. */
public final class Replica {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
    private static final long MAX_INBOUND_BYTES = 32 << 20;
    private static final int MESSAGE_OVERHEAD_BYTES = 512;
    private static final Duration DISK_RETRY = Duration.ofSeconds(2);
    private static final Duration DAMAGE_RECHECK = Duration.ofSeconds(10);
    private static final Duration OPENING_POLL = Duration.ofMillis(20);

    /** Done to a replica's files between two sessions. */
    @FunctionalInterface
    interface Step {
        void run() throws IOException;
    }

    private final GroupContext context;
    private final BooleanSupplier hasRun;
    private final GroupDirectory files;
    private final CopyPace pace;
    private final CopySource copySource;
    private final AtomicLong inboundBytes = new AtomicLong();
    private final Set<String> learnedPeers = new TreeSet<>();
    private volatile List<String> nodes;
    private volatile @Nullable ReplicaSession session;
    private volatile long rowBytes;
    private volatile OptionalLong scrubbedNanos = OptionalLong.empty();
    private CompletableFuture<?> filesFree;
    private boolean closed;
    private boolean opening;
    private boolean wasOutdated;
    /** The rows have been held against their checksums since this node started. */
    private volatile boolean checked;

    private volatile @Nullable Mending mending;
    /** The last opening of the rows met damage. */
    private boolean unopenable;
    /** The files have been mended since they were last open, so damage that remains is in the log. */
    private boolean mended;

    /** Opens {@code directory} once {@code predecessor}, an earlier replica's closing, is complete. */
    public Replica(
            GroupContext context,
            List<String> nodes,
            BooleanSupplier hasRun,
            Path directory,
            Databases databases,
            CopyPace pace,
            CompletableFuture<?> predecessor) {
        this.context = context;
        this.nodes = nodes;
        this.hasRun = hasRun;
        this.files = new GroupDirectory(directory, databases);
        this.pace = pace;
        this.copySource = new CopySource(context, files.outgoing());
        this.filesFree = predecessor;
    }

    public void start() {
        context.loop().execute(() -> reopenAfter(files.forMending()::discardIncoming));
    }

    public void setNodes(List<String> newNodes) {
        nodes = newNodes;
    }

    /** Present while the replica runs Raft. */
    public Optional<RaftGroup> raft() {
        ReplicaSession current = session;
        return current == null ? Optional.empty() : current.raft();
    }

    /** Drops the message if the loop is far behind; Raft sends again what matters. */
    public void receive(String fromNode, Envelope envelope, int sizeBytes) {
        long cost = (long) sizeBytes + MESSAGE_OVERHEAD_BYTES;
        if (inboundBytes.addAndGet(cost) > MAX_INBOUND_BYTES) {
            inboundBytes.addAndGet(-cost);
            return;
        }
        context.loop().execute(() -> {
            inboundBytes.addAndGet(-cost);
            ReplicaSession current = session;
            if (current != null) {
                current.receive(fromNode, envelope);
            }
        });
    }

    /** Answers after a sync, so that the asker never waits for a log that a crash could still take back. */
    public CompletableFuture<Standing> answer(String fromNode, Probe probe) {
        if (context.log().isFailing()) {
            return failedFuture(diskIsFull());
        }
        if (probe.getGroupIdentity() != context.identity()) {
            return failedFuture(notOpen());
        }
        if (probe.getRebuild()) {
            return rebuild(probe.getResume())
                    .thenCompose(_ -> answer(fromNode, context.probe().build()));
        }
        return inSession(current -> {
            Standing standing = current.answer(fromNode, probe).toBuilder()
                    .setUnchecked(!checked)
                    .build();
            CompletableFuture<Standing> synced = new CompletableFuture<>();
            context.log().afterSync(() -> synced.complete(standing));
            return synced;
        });
    }

    /** The others give up their rows for these, whose last check may be a day old. */
    private CompletableFuture<?> rebuild(boolean resume) {
        return Disk.submit(context.platform().disk(), () -> scrubIfDue(Duration.ZERO))
                .thenCompose(_ -> inSession(current -> {
                    current.rebuild(resume);
                    return filesFree;
                }));
    }

    public CompletableFuture<ByteString> serveCopy(String fromNode, CopyRequest request) {
        if (request.hasOpen() && context.disks().ownIsFull()) {
            return failedFuture(diskIsFull());
        }
        return Disk.submit(context.platform().disk(), () -> {
            try {
                return copySource.serve(fromNode, request, openSession().rows().orElseThrow(this::notOpen));
            } catch (UncheckedIOException | DamagedException problem) {
                // Rows that have failed stay so until reopened, and a group that waits for this copy has no command to
                // find that out.
                withRows(rows -> rows.flush(context.log()::flushedThrough));
                scrubbedNanos = OptionalLong.empty();
                throw problem;
            }
        });
    }

    /** Waits for rows that are still being opened. */
    public CompletableFuture<Void> vouch() {
        CompletableFuture<Void> open = new CompletableFuture<>();
        context.loop().execute(() -> unlessOpening(() -> open.complete(null)));
        return open.thenCompose(_ -> inSession(ReplicaSession::vouch));
    }

    boolean isDamaged() {
        return mending != null;
    }

    boolean isMendable() {
        Mending current = mending;
        return current != null && current.isHopeful();
    }

    boolean isKnownSound() {
        return checked && !isDamaged();
    }

    boolean isChosenOnceSound() {
        ReplicaSession current = session;
        return current != null && current.isChosenOnceSound();
    }

    public Optional<Stoppage> stoppage() {
        return Optional.ofNullable(session).flatMap(ReplicaSession::stoppage);
    }

    Departure departure() {
        return new Departure(this, context);
    }

    /** As of the last {@link #tidy}. */
    public long rowBytes() {
        return rowBytes;
    }

    /** Waits for the disk. */
    public void tidy(boolean hasRoom, boolean flush) throws IOException {
        copySource.endIdleLoans();
        withRows(rows -> {
            if (hasRoom && (flush || rows.hasUnwritten())) {
                rows.flush(context.log()::flushedThrough);
            }
            rowBytes = rows.sizeBytes();
            rows.damage().ifPresent(cause -> context.loop().execute(() -> beginMendingOf(rows, cause)));
        });
    }

    /** Waits for the disk, and returns how many bytes to rest for: none unless it has checked the rows once more. */
    long scrubIfDue(Duration period) {
        long nowNanos = context.platform().nanoTime();
        OptionalLong last = scrubbedNanos;
        if (last.isPresent() && nowNanos - last.getAsLong() < (isDamaged() ? DAMAGE_RECHECK : period).toNanos()) {
            return 0;
        }
        AtomicLong bytes = new AtomicLong();
        withRows(rows -> {
            bytes.set(last.isPresent() ? rows.sizeBytes() : 0);
            try {
                rows.verify();
                rows.setDamage(null);
                context.loop().execute(() -> {
                    checked = true;
                    endMending();
                });
            } catch (UncheckedIOException | DamagedException problem) {
                rows.setDamage(problem);
                context.loop().execute(() -> beginMendingOf(rows, problem));
            }
            scrubbedNanos = OptionalLong.of(nowNanos);
        });
        return bytes.get();
    }

    Path rowsDirectory() {
        return files.rows();
    }

    void withRows(Consumer<RowStore> work) {
        ReplicaSession current = session;
        RowStore rows = current == null ? null : current.rows().orElse(null);
        if (current != null && rows != null) {
            try {
                work.accept(rows);
            } catch (RequestException stoppedMeanwhile) {
                LOG.debug("Group {} stopped before its upkeep", context.group());
            } catch (RuntimeException problem) {
                context.loop().execute(() -> stopped(current, problem));
            }
        }
    }

    public CompletableFuture<?> close() {
        return completedFuture(this)
                .thenComposeAsync(
                        _ -> {
                            closed = true;
                            endSession();
                            endMending();
                            return filesFree;
                        },
                        context.loop());
    }

    List<String> nodes() {
        return nodes;
    }

    /** Everyone who may hold the group: this disk's membership may be older than placement's, or newer. */
    Set<String> peers(Standing own) {
        Set<String> peers = new TreeSet<>(nodes);
        peers.addAll(learnedPeers);
        MemberPlan.everyone(own.getEffective()).forEach(member -> peers.add(member.getNode()));
        peers.remove(context.transport().self());
        return peers;
    }

    void learnPeers(List<Standing> answers) {
        new Hearing(answers).namedNodes().forEach(learnedPeers::add);
    }

    void found(Members founders) {
        reopenAfter(() -> {
            files.found(founders);
            files.accept();
        });
    }

    boolean groupHasRun() {
        return hasRun.getAsBoolean();
    }

    /** The log comes first, since empty rows without that entry would issue every id again. */
    void rebuildFromNothing(Reform reform) {
        reopenAfter(() -> {
            context.log().impose(reform.entry(), reform.state());
            context.log().syncNow();
            files.found(Members.newBuilder().addVoters(context.self()).build());
            files.accept();
        });
    }

    void installIncoming() {
        reopenAfter(files::accept);
    }

    void reform(Reform reform) {
        reopenAfter(() -> context.log().impose(reform.entry(), reform.state()));
    }

    /** They are kept, because they may hold commands that the rebuild gave up. */
    void abandonRows() {
        reopenAfter(files::setRowsAside);
    }

    void installMended() {
        endMending();
        unlessOpening(() -> {
            mended = true;
            scrubbedNanos = OptionalLong.empty();
            reopenAfter(() -> StoredReplica.mend(context.log(), files.forMending()));
        });
    }

    /** No peer's rows reach this log, so it is of no more use. A member that never answered would hold up a rebuild. */
    void abandonIfUnopenable() {
        if (unopenable && !opening) {
            LOG.error("Setting the damaged rows of group {} aside", context.group());
            endMending();
            reopenAfter(() -> StoredReplica.abandon(context, files));
        }
    }

    /** Removal is mended by rejoining, and damage by a copy. A disk may get better. Any other error would only recur. */
    void stopped(ReplicaSession which, Throwable cause) {
        if (!which.equals(session)) {
            return;
        }
        if (cause instanceof RemovedException) {
            LOG.info("Group {} removed this replica, which can rejoin as a new member", context.group());
            reopenAfter(() -> StoredReplica.reincarnate(context, true));
        } else {
            endSession();
            halted(cause);
        }
    }

    void reopenAfter(Step step) {
        if (closed) {
            return;
        }
        endSession();
        opening = true;
        filesFree = filesFree
                .thenCompose(_ -> Disk.submit(context.platform().disk(), () -> {
                    step.run();
                    return StoredReplica.open(context, files);
                }))
                .thenComposeAsync(this::opened, context.loop())
                .exceptionallyAsync(
                        problem -> {
                            failedToOpen(problem);
                            return null;
                        },
                        context.loop());
    }

    private CompletableFuture<Void> opened(Optional<StoredReplica> stored) {
        opening = false;
        unopenable = false;
        mended = false;
        wasOutdated |= stored.filter(found -> found.rows().isOutdated()).isPresent();
        ReplicaSession next =
                new ReplicaSession(this, context, stored.orElse(null), new Copier(context, files, pace), wasOutdated);
        if (closed) {
            return next.end();
        }
        session = next;
        next.begin();
        return completedFuture(null);
    }

    private void endSession() {
        ReplicaSession current = session;
        session = null;
        if (current != null) {
            // Whatever the rows could not store is still in the log.
            filesFree = current.end().exceptionally(_ -> null);
        }
    }

    private void failedToOpen(Throwable cause) {
        opening = false;
        unopenable = DamagedException.caused(cause);
        if (unopenable && mended) {
            abandonIfUnopenable();
            return;
        }
        if (Disk.caused(cause) && !context.disks().ownIsFull()) {
            beginMending(cause);
        }
        halted(cause);
    }

    private void beginMendingOf(RowStore rows, Throwable cause) {
        if (Optional.ofNullable(session).flatMap(ReplicaSession::rows).equals(Optional.of(rows))
                && rows.damage().isPresent()) {
            beginMending(cause);
        }
    }

    private void beginMending(Throwable cause) {
        if (mending == null && !closed) {
            LOG.atLevel(DamagedException.caused(cause) ? Level.ERROR : Level.WARN)
                    .setCause(cause)
                    .log(
                            "The rows of group {} are damaged, and are kept until a peer's have been copied",
                            context.group());
            Mending begun = new Mending(this, context, new Copier(context, files.forMending(), pace));
            mending = begun;
            begun.round();
        }
    }

    private void endMending() {
        Mending current = mending;
        mending = null;
        if (current != null) {
            filesFree = CompletableFuture.allOf(filesFree, current.end());
        }
    }

    private void unlessOpening(Runnable task) {
        if (opening) {
            context.loop().schedule(() -> unlessOpening(task), OPENING_POLL);
        } else {
            task.run();
        }
    }

    private void halted(Throwable cause) {
        if (DamagedException.caused(cause)) {
            beginMending(cause);
        }
        if (context.log().isFailing() || Disk.caused(cause) || DamagedException.caused(cause)) {
            scrubbedNanos = OptionalLong.empty();
            LOG.warn(
                    "The replica of group {} will try its disk again: {}",
                    context.group(),
                    Throwables.getRootCause(cause).toString());
            context.loop()
                    .schedule(
                            () -> {
                                if (session == null && !opening) {
                                    reopenAfter(() -> {});
                                }
                            },
                            DISK_RETRY);
        } else {
            LOG.error("The replica of group {} has halted, until this node is restarted", context.group(), cause);
            context.metrics().counter("replication.halts").increment();
        }
    }

    <T> CompletableFuture<T> inSession(Function<ReplicaSession, CompletableFuture<T>> task) {
        return completedFuture(task).thenComposeAsync(_ -> task.apply(openSession()), context.loop());
    }

    private ReplicaSession openSession() {
        ReplicaSession current = session;
        if (current == null) {
            throw notOpen();
        }
        return current;
    }

    private RequestException diskIsFull() {
        return Failure.UNAVAILABLE.because("the disk of " + context.transport().self() + " is full");
    }

    private RequestException notOpen() {
        return Failure.UNAVAILABLE.because("the replica of group %d on %s is not open"
                .formatted(context.group(), context.transport().self()));
    }
}
