package io.tallyhouse.replication.log;

import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.replication.ReplicationSettings;
import io.tallyhouse.replication.platform.DamagedException;
import io.tallyhouse.replication.platform.Disk;
import io.tallyhouse.replication.platform.Platform;
import io.tallyhouse.replication.platform.StepTimer;
import io.tallyhouse.replication.wire.LogAge;
import io.tallyhouse.replication.wire.LogRecord;
import io.tallyhouse.runtime.ErasureTime;
import io.tallyhouse.runtime.Settings;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The write-ahead log of all of a node's groups. */
public final class SharedLog implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(SharedLog.class);
    private static final int MAX_SEGMENT_BYTES = 32 << 20;

    private final Map<Integer, GroupLog> groups = new ConcurrentHashMap<>();
    private final Platform platform;
    private final LogSegments segments;
    private final RunMark mark;
    private final LogWriter writer;
    private final StepTimer syncTimes;
    private final long logId;
    private final long runId;
    private final long filesId;
    private final long retainedBytes;
    private final long heldBytes;
    private final Duration sealPeriod;
    private final boolean proven;
    private volatile LogAge age;
    private volatile boolean movesMark;

    /** A damaged log is set aside, and its groups start again from their rows, as new members. */
    public static SharedLog open(Path directory, Settings settings, Platform platform, MeterRegistry metrics)
            throws IOException {
        try {
            return new SharedLog(directory, settings, platform, metrics);
        } catch (DamagedException damage) {
            LOG.error("Setting the damaged log {} aside; its replicas will rejoin their groups", directory, damage);
            Disk.setAside(directory);
            return new SharedLog(directory, settings, platform, metrics);
        }
    }

    private SharedLog(Path directory, Settings settings, Platform platform, MeterRegistry metrics) throws IOException {
        this.platform = platform;
        retainedBytes = settings.get(ReplicationSettings.LOG_RETAINED_BYTES);
        heldBytes = settings.get(ReplicationSettings.LOG_HELD_BYTES);
        sealPeriod = settings.get(ErasureTime.LIMIT).dividedBy(4);
        age = LogAge.newBuilder().setSealedAtMs(platform.wallTimeMs()).build();
        syncTimes = new StepTimer("replication.log.sync", metrics, platform);
        runId = platform.randomLong() >>> 2;
        Disk.createDirectories(directory);
        logId = LogIdentity.readOrCreate(directory, platform::randomLong);
        filesId = platform.identityOf(LogIdentity.file(directory));
        segments = new LogSegments(directory, Math.clamp(retainedBytes / 8, 4096, MAX_SEGMENT_BYTES));

        Map<Integer, GroupRecords> found = new TreeMap<>();
        SequencedSet<Long> runIds = new LinkedHashSet<>();
        AtomicLong lastFilesId = new AtomicLong();
        long end;
        try {
            end = LogScan.scan(segments, logId, (record, position) -> {
                if (record.hasRunId()) {
                    runIds.addLast(record.getRunId());
                    lastFilesId.set(record.getFilesId());
                    age = record.hasAge() ? record.getAge() : age;
                } else {
                    found.computeIfAbsent(record.getGroup(), _ -> new GroupRecords())
                            .accept(record, position);
                }
            });
        } catch (DamagedException | IOException problem) {
            segments.close();
            throw problem;
        }
        mark = new RunMark(directory);
        writer = new LogWriter(end, this::store, platform.logWriter(), platform::nanoTime);
        found.forEach((group, records) -> groups.put(group, groupLog(group, records)));
        RunMark.Verdict verdict = mark.judge(runIds, end);
        beginRun(verdict, runIds, end, lastFilesId.get() != 0 && lastFilesId.get() != filesId);
        proven = verdict == RunMark.Verdict.CURRENT
                && !groups.isEmpty()
                && groups.values().stream().noneMatch(group -> group.state().getRecovering());
        metrics.gauge("replication.log.bytes", this, SharedLog::sizeBytes);
    }

    public GroupLog group(int group) {
        return groups.computeIfAbsent(group, _ -> groupLog(group, new GroupRecords()));
    }

    /** The last write or sync failed. Nothing becomes durable until a later one succeeds. */
    public boolean isFailing() {
        return writer.isFailing();
    }

    /** Whether the log, when it was opened, held groups and was known to be no old copy. */
    public boolean wasProvenCurrent() {
        return proven;
    }

    public void retryIfFailing() {
        if (isFailing()) {
            writer.syncSoon();
        }
    }

    public long sizeBytes() {
        return writer.syncedEnd() - segments.start();
    }

    /** Whether the group should flush its rows, to let the log go and to keep the next start short. */
    public boolean awaitsFlush(int group) {
        return group(group).unflushedPosition() < cutoff(writer.syncedEnd(), retainedBytes / 2);
    }

    /**
     * Begins a new segment, and lets all before the last such seal expire. So an entry stays for a quarter to a half of
     * the erasure time, unless the log outgrows it sooner. Flush the groups that then await it before the next
     * {@link #tidy}, which would otherwise copy their old entries forward.
     */
    public void sealIfDue() throws IOException {
        long nowMs = platform.wallTimeMs();
        // An old disk's earlier runs are what its next start is judged by.
        if (movesMark && ErasureTime.hasPassed(sealPeriod, age.getSealedAtMs(), nowMs)) {
            segments.endLast();
            recordRun();
            segments.trimEnded();
            age = LogAge.newBuilder()
                    .setSealedAtMs(nowMs)
                    .setSealedPosition(segments.startOf(Long.MAX_VALUE))
                    .setExpiredPosition(age.getSealedPosition())
                    .build();
            recordRun();
        }
    }

    /** Drops the segments that nobody needs, and readies the next one. Call it from one thread at a time. */
    public void tidy() throws IOException {
        long end = writer.syncedEnd();
        long keepFrom = cutoff(end, retainedBytes);
        for (GroupLog group : groups.values()) {
            if (group.unflushedPosition() < cutoff(end, 2 * retainedBytes)) {
                group.relocate();
            }
            keepFrom = Math.min(keepFrom, group.unflushedPosition());
            keepFrom = Math.min(keepFrom, Math.max(group.heldPosition(), end - heldBytes));
        }
        long start = segments.startOf(keepFrom);
        if (start > segments.start()) {
            groups.values().forEach(group -> group.dropBefore(start));
            recordRun();
            segments.dropBefore(start, age.getExpiredPosition());
        }
        segments.prepareSpare();
    }

    @Override
    public void close() throws IOException {
        try (segments;
                mark) {
            if (!isFailing()) {
                writer.sync();
            }
        }
    }

    /**
     * The mark moves only once the log says which groups are in doubt, so a second crash cannot clear the doubt. On an
     * empty or old disk it stays until a group runs, so that the right disk can still be put back.
     */
    private void beginRun(RunMark.Verdict verdict, SequencedSet<Long> runIds, long end, boolean isCopy)
            throws IOException {
        boolean isOld = verdict == RunMark.Verdict.OLD;
        for (Map.Entry<Integer, GroupLog> group : groups.entrySet()) {
            if (verdict != RunMark.Verdict.CURRENT && group.getValue().state().getIncarnation() != 0) {
                boolean missed = isOld && mark.showsOld(group.getKey(), runIds, end);
                group.getValue()
                        .update(state -> state.setRecovering(true)
                                .setKnownOld(missed || state.getKnownOld())
                                .setCopied(isCopy || state.getCopied()));
            }
        }
        recordRun();
        if (isOld) {
            mark.displace();
        } else {
            mark.moveTo(runId, writer.syncedEnd());
            movesMark = true;
        }
    }

    /** What lies before this is either more than {@code bytes} back, or has expired. */
    private long cutoff(long end, long bytes) {
        return Math.max(end - bytes, age.getExpiredPosition());
    }

    private void recordRun() throws IOException {
        writer.append(List.of(LogRecord.newBuilder()
                .setRunId(runId)
                .setFilesId(filesId)
                .setAge(age)
                .build()));
        writer.sync();
    }

    private void store(long position, LogFrame frame) throws IOException {
        long startNanos = platform.nanoTime();
        segments.writeAndSync(position, frame.seal(position, logId));
        if (movesMark) {
            mark.moveTo(runId, position + frame.size());
        }
        syncTimes.finish(startNanos);
    }

    private GroupLog groupLog(int group, GroupRecords records) {
        return new GroupLog(group, records, writer, segments, platform::nanoTime, () -> takeIntoUse(group));
    }

    private void takeIntoUse(int group) {
        mark.confirm(group);
        movesMark = true;
    }
}
