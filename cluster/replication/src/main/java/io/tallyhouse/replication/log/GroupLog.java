package io.tallyhouse.replication.log;

import io.tallyhouse.replication.platform.DamagedException;
import io.tallyhouse.replication.wire.Entry;
import io.tallyhouse.replication.wire.LogRecord;
import io.tallyhouse.replication.wire.ReplicaState;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;

/** One group's part of the shared log. Changes show at once, and are durable when {@link #afterSync} says so. */
public final class GroupLog {
    private static final Duration HOLD = Duration.ofSeconds(30);

    private record Hold(long index, long untilNanos) {}

    private final int group;
    private final GroupRecords records;
    private final LogWriter writer;
    private final LogSegments segments;
    private final LongSupplier nanoTime;
    private final Runnable onUse;
    private final Map<String, Hold> holds = new HashMap<>();
    private volatile long lastPosition = -1;
    private volatile long statePosition = -1;

    GroupLog(
            int group,
            GroupRecords records,
            LogWriter writer,
            LogSegments segments,
            LongSupplier nanoTime,
            Runnable onUse) {
        this.group = group;
        this.records = records;
        this.writer = writer;
        this.segments = segments;
        this.nanoTime = nanoTime;
        this.onUse = onUse;
    }

    /** Call it before the group votes or acknowledges. From the next sync on, any other disk of this node is old. */
    public void takeIntoUse() {
        onUse.run();
    }

    /** Has no incarnation if the log knows nothing of the group. */
    public synchronized ReplicaState state() {
        return records.state();
    }

    public synchronized void update(UnaryOperator<ReplicaState.Builder> change) {
        statePosition = write(record().setState(change.apply(state().toBuilder())));
    }

    /** No id can be issued again on account of this disk's being a copy. */
    public synchronized void settleCopy() {
        if (state().getCopied()) {
            update(state -> state.setCopied(false));
        }
    }

    public synchronized void append(List<Entry> entries, long commitIndex) {
        appendUnhurried(entries, commitIndex);
        writer.hurry();
    }

    /** The entries wait for the next sync that anyone asks for. */
    public synchronized void appendUnhurried(List<Entry> entries, long commitIndex) {
        takeIntoUse();
        lastPosition = add(entries.stream()
                .map(entry ->
                        record().setEntry(entry).setCommitIndex(commitIndex).build())
                .toList());
    }

    /** Appends an entry that counts as committed and replaces the state, both or neither. */
    public synchronized void impose(Entry entry, ReplicaState state) {
        statePosition = write(List.of(
                record().setEntry(entry).setCommitIndex(entry.getIndex()).build(),
                record().setState(state).build()));
    }

    public synchronized void clear() {
        statePosition = write(record().setCleared(true));
    }

    /** Drops the entries and replaces the state, both or neither. */
    public synchronized void reset(ReplicaState state) {
        statePosition = write(List.of(
                record().setCleared(true).build(), record().setState(state).build()));
    }

    /** Runs {@code task} once everything so far is durable, perhaps on the log's thread, which it must not block. */
    public void afterSync(Runnable task) {
        writer.afterSync(Math.max(lastPosition, statePosition), task);
    }

    /** As {@link #afterSync}, but waits only for the entries up to this one. */
    public void afterSyncOf(long index, Runnable task) {
        long position;
        synchronized (this) {
            position = Math.min(positionFrom(index), lastPosition);
        }
        writer.afterSync(position, task);
    }

    /** As {@link #afterSync}, but does not wait for entries. */
    public void afterStateSync(Runnable task) {
        writer.afterSync(statePosition, task);
    }

    public void syncNow() throws IOException {
        writer.sync();
    }

    /** The disk takes no writes, so whatever waits for a sync would only pile up. */
    public boolean isFailing() {
        return writer.isFailing();
    }

    /** The disk has not finished a sync for seconds. */
    public boolean isStalled() {
        return writer.isStalled();
    }

    /** The disk is so far behind that no more entries should be taken. */
    public boolean isBacklogged() {
        return writer.isBacklogged();
    }

    /** One more than {@link #lastIndex} if there are no entries. */
    public synchronized long firstIndex() {
        return records.entries().first();
    }

    public synchronized long lastIndex() {
        return records.entries().last();
    }

    /** Zero if the entry is not in the log. */
    public synchronized int termAt(long index) {
        return records.entries().contains(index) ? records.entries().term(index) : 0;
    }

    /** In one step, since an entry that is dropped meanwhile contradicts nothing. */
    public synchronized boolean hasAnotherTermAt(long index, int term) {
        return firstIndex() <= index && termAt(index) != term;
    }

    /** Also knows the last entry that this run dropped, at which a follower of an idle group stands. Else zero. */
    public synchronized int termBefore(long index) {
        return records.entries().termBefore(index);
    }

    /** What was known to be committed when the last entry was written. */
    public synchronized long commitIndex() {
        return records.commitIndex();
    }

    /** Reads entries from {@code from} on, until {@code to} or until they pass {@code maxBytes}. It syncs those not yet written. */
    public List<Entry> read(long from, long to, long maxBytes) throws IOException {
        List<Entry> entries = new ArrayList<>();
        long bytes = 0;
        for (long index = from; index <= to && bytes < maxBytes; index++) {
            entries.add(read(index));
            bytes += entries.getLast().getSerializedSize();
        }
        return entries;
    }

    /** The rows on disk reach this index, so entries up to it are needed only by other replicas. */
    public synchronized void flushedThrough(long index) {
        if (index > state().getFlushedIndex()) {
            write(record().setState(state().toBuilder().setFlushedIndex(index)));
        }
    }

    /** Keeps the entries from {@code index} on for a while, for a node that is catching up. */
    public synchronized void hold(String node, long index) {
        holds.put(node, new Hold(index, nanoTime.getAsLong() + HOLD.toNanos()));
    }

    /** The position of the first entry that the rows on disk lack. */
    public synchronized long unflushedPosition() {
        return positionFrom(state().getFlushedIndex() + 1);
    }

    synchronized long heldPosition() {
        long now = nanoTime.getAsLong();
        holds.values().removeIf(hold -> hold.untilNanos() - now < 0);
        return holds.values().stream()
                .mapToLong(hold -> positionFrom(hold.index()))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Copies the unflushed entries to the end of the log, for a group that is stopped or cannot commit them. */
    synchronized void relocate() throws IOException {
        long from = Math.max(firstIndex(), state().getFlushedIndex() + 1);
        if (from <= lastIndex() && positionFrom(lastIndex()) < writer.syncedEnd()) {
            append(read(from, lastIndex(), Long.MAX_VALUE), commitIndex());
        }
    }

    /** Forgets entries before {@code position}, and repeats the state, whose record may lie there too. */
    synchronized void dropBefore(long position) {
        records.entries().dropBefore(position);
        if (!state().equals(ReplicaState.getDefaultInstance())) {
            write(record().setState(state()));
        }
    }

    private Entry read(long index) throws IOException {
        long position;
        int length;
        synchronized (this) {
            if (!records.entries().contains(index)) {
                throw new EOFException("the log no longer holds entry " + index);
            }
            position = records.entries().position(index);
            length = records.entries().length(index);
        }
        if (position >= writer.syncedEnd()) {
            writer.sync();
        }
        try {
            return read(index, position, length);
        } catch (IOException | DamagedException problem) {
            if (wasMoved(index, position)) {
                return read(index);
            }
            throw problem;
        }
    }

    /** Its earlier segment may then have been dropped under the reader. */
    private synchronized boolean wasMoved(long index, long position) {
        return records.entries().contains(index) && records.entries().position(index) != position;
    }

    private Entry read(long index, long position, int length) throws IOException {
        LogRecord record = LogFrame.recordAt(segments.read(position, length), 0);
        if (record.getGroup() != group || record.getEntry().getIndex() != index) {
            throw new DamagedException("another record lies where entry " + index + " should");
        }
        return record.getEntry();
    }

    private long positionFrom(long index) {
        long kept = Math.max(index, firstIndex());
        return kept <= lastIndex() ? records.entries().position(kept) : Long.MAX_VALUE;
    }

    private LogRecord.Builder record() {
        return LogRecord.newBuilder().setGroup(group);
    }

    private long write(LogRecord.Builder record) {
        return write(List.of(record.build()));
    }

    private long write(List<LogRecord> written) {
        long position = add(written);
        writer.hurry();
        return position;
    }

    private long add(List<LogRecord> written) {
        long[] positions = writer.append(written);
        for (int i = 0; i < positions.length; i++) {
            records.accept(written.get(i), positions[i]);
        }
        return positions[positions.length - 1];
    }
}
