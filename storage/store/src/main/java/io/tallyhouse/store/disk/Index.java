package io.tallyhouse.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.format.DiskState;
import io.tallyhouse.store.format.Extent;
import io.tallyhouse.store.format.FeedEntry;
import io.tallyhouse.store.format.Row;
import io.tallyhouse.store.format.Tenures;
import io.tallyhouse.store.format.Vote;
import io.tallyhouse.store.format.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads this node's rows and the queues derived from them. Only a {@link IndexBatch} changes them. */
public final class Index {
    private static final byte[] NO_ROW = {};

    public record Wanted(long sinceMs, String key) {}

    /** One copy in the bucket, or one attempt at it. */
    public record Claim(long ballot, long writeId, String key) {
        public static Claim of(String key, Write write) {
            return new Claim(write.getClaim(), write.getId(), key);
        }
    }

    /** What a batch leaves beside its rows. */
    record Summary(DiskState state, Tenures tenures, List<RecentVotes.Cast> votes, boolean gaveUpVotes) {}

    private final IndexDatabase database;
    private final Overlay overlay;
    private final RedoLog log;
    private final RecentVotes recentVotes = new RecentVotes();
    private final QueueHead wantedHead = new QueueHead();
    private volatile DiskState state;
    private volatile Tenures tenures;

    Index(IndexDatabase database, Overlay overlay, RedoLog log) {
        this.database = database;
        this.overlay = overlay;
        this.log = log;
        this.state = overlay.get(Section.STATE.key())
                .map(bytes -> Formats.parse(DiskState.parser(), bytes))
                .orElse(DiskState.getDefaultInstance());
        this.tenures = overlay.get(Section.GROUPS.key())
                .map(bytes -> Formats.parse(Tenures.parser(), bytes))
                .orElse(Tenures.getDefaultInstance());
    }

    public RecentVotes recentVotes() {
        return recentVotes;
    }

    public Tenures tenures() {
        return tenures;
    }

    void purge() {
        database.purge();
    }

    /** Call now and then, on one thread. Without it, look-ups of new keys only cost more. */
    public void renewFilterIfDue() {
        database.renewFilterIfDue(state.getObjects() + state.getTombstones());
    }

    /** For good, since a purge cannot be interrupted. */
    public void cancelPurges() {
        database.cancelPurges();
    }

    /** As of the last synced batch. */
    public DiskState state() {
        return state;
    }

    public boolean flushIsStuck(long nowNanos) {
        return database.flushIsStuck(nowNanos);
    }

    public long skippedKeys() {
        return database.skippedKeys();
    }

    public long cursorInto(String peer) {
        return state.getCursorsOrDefault(peer, 0);
    }

    /** Null if only the disk can tell. */
    public @Nullable Row rowInMemory(String key) {
        IndexDatabase.Edit edit = overlay.peek(Section.ROWS.key(key));
        return edit == null ? null : parse(Optional.ofNullable(edit.value()));
    }

    /** The default row if there is none. */
    public Row row(String key) {
        return parse(overlay.get(Section.ROWS.key(key)));
    }

    /** As {@link #row} for each, at two thirds of the cost. */
    public List<Row> rows(List<String> keys) {
        return overlay.getAll(Lists.transform(keys, Section.ROWS::key)).stream()
                .map(Index::parse)
                .toList();
    }

    public List<Map.Entry<String, Row>> rows(String prefix, String after, int limit) {
        byte[] first = Section.ROWS.key(prefix);
        byte[] next = Section.after(Section.ROWS.key(after));
        // No UTF-8 text has this byte.
        byte[] end = Bytes.concat(first, new byte[] {(byte) 0xFF});
        return overlay.scan(
                Arrays.compareUnsigned(first, next) > 0 ? first : next,
                end,
                limit,
                (key, row) -> Map.entry(new String(key, 1, key.length - 1, UTF_8), Formats.parse(Row.parser(), row)));
    }

    /** All rows. Each page is read when it is needed. */
    public Stream<List<Map.Entry<String, Row>>> pagesOfRows() {
        return Stream.iterate(
                rows("", "", Placement.BATCH_KEYS),
                page -> !page.isEmpty(),
                page -> rows("", page.getLast().getKey(), Placement.BATCH_KEYS));
    }

    /** Entries of the feed, or of its tombstones. */
    public List<FeedEntry> entries(Section section, long after, long through, int limit) {
        if (section == Section.TOMBSTONES && state.getTombstones() == 0) {
            return List.of();
        }
        return overlay.scan(
                section.key(after + 1),
                Section.after(section.key(through)),
                limit,
                (_, entry) -> Formats.parse(FeedEntry.parser(), entry));
    }

    /** The keys on which a partner's entries show a later vote than this node has. */
    public List<String> missed(List<FeedEntry> entries) {
        return entries.stream()
                .filter(entry -> ballotOf(entry.getKey()) < entry.getBallot())
                .map(FeedEntry::getKey)
                .toList();
    }

    /** Oldest first. */
    public List<Wanted> wanted(@Nullable Wanted after, int limit) {
        return state.getWanted() == 0 ? List.of() : oldestFirst(Section.WANTED, after, limit);
    }

    /** Since when the oldest wanted copy has been so. It stays cheap while a refill empties the queue. */
    public Optional<Long> oldestWantedMs() {
        return state.getWanted() == 0 ? Optional.empty() : wantedHead.find(this::firstWantedFrom);
    }

    private Optional<Long> firstWantedFrom(long fromMs) {
        List<Long> first =
                overlay.scan(Section.WANTED.key(fromMs), Section.WANTED.end(), 1, (key, _) -> Section.firstNumber(key));
        return first.stream().findFirst();
    }

    /** The large objects that are not in the bucket, oldest first. */
    public List<Wanted> outgoing(@Nullable Wanted after, int limit) {
        return state.getUnmovedBytes() == 0 ? List.of() : oldestFirst(Section.OUTGOING, after, limit);
    }

    /** A page of one of the sections that hold claims. */
    public List<Claim> claims(Section section, @Nullable Claim after) {
        return overlay.scan(
                after == null ? section.key() : Section.after(section.key(after.ballot(), after.writeId())),
                section.end(),
                Placement.BATCH_KEYS,
                (entry, key) -> new Claim(
                        Section.firstNumber(entry),
                        ByteBuffer.wrap(entry).getLong(1 + Long.BYTES),
                        new String(key, UTF_8)));
    }

    public boolean hasClaim(long ballot, long writeId) {
        return overlay.get(Section.CLAIMS.key(ballot, writeId)).isPresent();
    }

    private List<Wanted> oldestFirst(Section section, @Nullable Wanted after, int limit) {
        return overlay.scan(
                after == null ? section.key() : Section.after(section.key(after.key(), after.sinceMs())),
                section.end(),
                limit,
                (entry, key) -> new Wanted(Section.firstNumber(entry), new String(key, UTF_8)));
    }

    /** The keys in a pack, by the offset of their bytes. */
    List<Map.Entry<Long, String>> packed(long pack, long fromOffset, int limit) {
        return overlay.scan(
                Section.PACKED.key(pack, fromOffset),
                Section.PACKED.key(pack + 1),
                limit,
                (entry, key) -> Map.entry(ByteBuffer.wrap(entry).getLong(1 + Long.BYTES), new String(key, UTF_8)));
    }

    List<Map.Entry<Long, Long>> liveBytesByPack() {
        return overlay.scan(
                Section.PACK_USE.key(),
                Section.PACK_USE.end(),
                Integer.MAX_VALUE,
                (pack, bytes) -> Map.entry(Section.firstNumber(pack), Longs.fromByteArray(bytes)));
    }

    public List<Long> looseFiles(long after, int limit) {
        return overlay.scan(
                Section.LOOSE_FILES.key(after + 1),
                Section.LOOSE_FILES.end(),
                limit,
                (file, _) -> Section.firstNumber(file));
    }

    public boolean isLoose(long file) {
        return overlay.get(Section.LOOSE_FILES.key(file)).isPresent();
    }

    /** Syncs {@code edits} and {@code extents} with new rows, of which a default one is a removal, and the new state. */
    void commit(List<IndexDatabase.Edit> edits, List<Extent> extents, Map<String, Row> rows, Summary summary)
            throws IOException {
        DiskState next = summary.state();
        Tenures nextTenures = summary.tenures();
        rows.forEach((key, row) ->
                edits.add(new IndexDatabase.Edit(Section.ROWS.key(key), row.hasVote() ? row.toByteArray() : null)));
        edits.add(new IndexDatabase.Edit(Section.STATE.key(), next.toByteArray()));
        if (!nextTenures.equals(tenures)) {
            edits.add(new IndexDatabase.Edit(Section.GROUPS.key(), nextTenures.toByteArray()));
        }
        log.commit(edits, extents, summary.votes().size());
        for (IndexDatabase.Edit edit : edits) {
            if (Section.WANTED.has(edit.key()) && edit.value() != null) {
                wantedHead.added(Section.firstNumber(edit.key()));
            }
        }
        if (summary.gaveUpVotes()) {
            recentVotes.clear();
        } else {
            recentVotes.add(state.getLastSequence(), summary.votes());
        }
        // In this order, so that a group never shows as held before the recovery that it needs does.
        state = next;
        tenures = nextTenures;
    }

    /** Each vote is held against both partners' feeds, so the rest of its row is not decoded. Zero if there is none. */
    private long ballotOf(String key) {
        CodedInputStream row =
                CodedInputStream.newInstance(overlay.get(Section.ROWS.key(key)).orElse(NO_ROW));
        try {
            if (!skipTo(Row.VOTE_FIELD_NUMBER, row)) {
                return 0;
            }
            var _ = row.pushLimit(row.readRawVarint32());
            return skipTo(Vote.BALLOT_FIELD_NUMBER, row) ? row.readSFixed64() : 0;
        } catch (IOException damage) {
            throw new UncheckedIOException(damage);
        }
    }

    private static boolean skipTo(int field, CodedInputStream message) throws IOException {
        int tag = message.readTag();
        while (tag != 0 && WireFormat.getTagFieldNumber(tag) != field) {
            message.skipField(tag);
            tag = message.readTag();
        }
        return tag != 0;
    }

    private static Row parse(Optional<byte[]> row) {
        return row.map(bytes -> Formats.parse(Row.parser(), bytes)).orElse(Row.getDefaultInstance());
    }
}
