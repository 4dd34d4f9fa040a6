package io.tallyhouse.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import io.tallyhouse.store.Uploader;
import io.tallyhouse.store.agreement.BallotClock;
import io.tallyhouse.store.agreement.VoteTally;
import io.tallyhouse.store.format.DiskState;
import io.tallyhouse.store.format.Extent;
import io.tallyhouse.store.format.FeedEntry;
import io.tallyhouse.store.format.Location;
import io.tallyhouse.store.format.Payload;
import io.tallyhouse.store.format.Proposal;
import io.tallyhouse.store.format.Row;
import io.tallyhouse.store.format.Tenures;
import io.tallyhouse.store.format.Vote;
import io.tallyhouse.store.format.Write;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Changes that are synced together. It keeps the index's queues and totals in step with the rows. */
public final class IndexBatch {
    /** How far ahead of the clock promises are covered, so that few of them wait for a sync. */
    private static final long CEILING_MARGIN = 2 * BallotClock.SECOND;

    private static final byte[] NOTHING = {};

    private final Index index;
    private final Packs packs;
    private final LargeFiles files;
    private final BallotClock ballots;
    private final long nowMs;
    private final DiskState.Builder state;
    private final Map<String, Row> rows = new HashMap<>();
    private final Map<String, Row> rowsBefore = new HashMap<>();
    private final List<IndexDatabase.Edit> edits = new ArrayList<>();
    private final List<Extent> extents = new ArrayList<>();
    private final Map<Long, Long> liveBytesByPack = new HashMap<>();
    private final List<Long> claimedUploads = new ArrayList<>();
    private final List<RecentVotes.Cast> votes = new ArrayList<>();
    private boolean gaveUpVotes;
    private Tenures tenures;
    private long packedBytes;

    IndexBatch(Index index, Packs packs, LargeFiles files, BallotClock ballots, long nowMs) {
        this.index = index;
        this.packs = packs;
        this.files = files;
        this.ballots = ballots;
        this.nowMs = nowMs;
        this.state = index.state().toBuilder();
        this.tenures = index.tenures();
    }

    public void changeTenures(Consumer<Tenures.Builder> change) {
        Tenures.Builder changed = tenures.toBuilder();
        change.accept(changed);
        tenures = changed.build();
    }

    public DiskState.Builder state() {
        return state;
    }

    int changedRowsWithoutBytes() {
        return rows.size() - extents.size();
    }

    long packedBytes() {
        return packedBytes;
    }

    public Row row(String key) {
        Row row = rows.get(key);
        return row != null ? row : rowsBefore.computeIfAbsent(key, index::row);
    }

    /**
     * Records a vote, keeping the bytes that the row has if they are the same, and otherwise taking those of the
     * proposal. False, with nothing changed, if that leaves it without bytes that it must have.
     */
    public boolean vote(long ballot, Proposal proposal) {
        Row old = row(proposal.getKey());
        if (old.getVote().getBallot() >= ballot) {
            return false;
        }
        Row.Builder row = Row.newBuilder();
        Vote.Builder vote = Vote.newBuilder().setBallot(ballot);
        if (proposal.hasWrite()) {
            vote.setWrite(proposal.getWrite());
            if (old.getVote().getWrite().getSha256().equals(proposal.getWrite().getSha256())) {
                row = old.toBuilder();
                vote.setHeld(old.getVote().getHeld());
            }
            if (!vote.getHeld() && store(proposal.getPayload(), row)) {
                vote.setHeld(true);
            }
            if (!vote.getHeld()
                    && !proposal.getBytesMayFollow()
                    && !proposal.getWrite().getInBucket()) {
                return false;
            }
        }
        Index.Claim claim = Index.Claim.of(proposal.getKey(), old.getVote().getWrite());
        if (claim.ballot() != 0 && !claim.equals(Index.Claim.of(claim.key(), vote.getWrite()))) {
            setClaim(Section.DROPPED_CLAIMS, claim, true);
        }
        row.setFirstSequence(old.getFirstSequence() == 0 ? old.getSequence() : old.getFirstSequence());
        replace(proposal.getKey(), old, row.setVote(vote).setSequence(advanceFeed()));
        votes.add(RecentVotes.Cast.of(proposal.getKey(), ballot, row.getSequence()));
        return true;
    }

    /** Gives a row other, intact bytes for the same vote. False if they are an upload that has gone. */
    boolean relocate(String key, Payload payload) {
        Row old = row(key);
        Row.Builder row = old.toBuilder();
        if (!store(payload, row)) {
            return false;
        }
        row.getVoteBuilder().setHeld(true);
        replace(key, old, row);
        return true;
    }

    /** Gives a row the bytes of {@code write}. False if it no longer wants them, or they are an upload that has gone. */
    public boolean refill(String key, Write write, Payload payload) {
        Row row = row(key);
        return VoteTally.isFor(row.getVote(), write.getId()) && row.hasWantedSinceMs() && relocate(key, payload);
    }

    /** Gives up a row's bytes, if it still says that they are in the bucket. The caller knows that to be decided. */
    public void free(Index.Claim claim) {
        Row old = row(claim.key());
        Write write = old.getVote().getWrite();
        if (write.getInBucket() && claim.equals(Index.Claim.of(claim.key(), write))) {
            Row.Builder row = old.toBuilder().clearLocation();
            row.getVoteBuilder().setHeld(false);
            replace(claim.key(), old, row);
        }
    }

    public void forgetDropped(Index.Claim claim) {
        setClaim(Section.DROPPED_CLAIMS, claim, false);
    }

    /** For a row that an earlier release may have written. */
    public void markIfLarge(String key) {
        Row old = row(key);
        if (isLarge(old.getVote()) && !old.getLarge()) {
            replace(key, old, old.toBuilder());
        }
    }

    public static boolean isLarge(Vote vote) {
        return vote.getWrite().getSize() > Uploader.PACKED_BYTES;
    }

    /**
     * Notes that a copy could not be read, unless the row has moved on from {@code location}. Its bytes stay until they
     * are replaced, since the error may pass, and their other blocks may be the only good ones.
     */
    void distrust(String key, Location location) {
        Row old = row(key);
        if (old.hasLocation() && old.getLocation().equals(location)) {
            Row.Builder row = old.toBuilder();
            row.getVoteBuilder().setHeld(false);
            replace(key, old, row);
        }
    }

    /** Removes a row without a trace, unless it has been voted on since {@code sequence}. */
    public void forget(String key, long sequence) {
        gaveUpVotes = true;
        purge(key, sequence);
    }

    /** The same for a tombstone that every partner has, so that none can offer an earlier vote. */
    public void purge(String key, long sequence) {
        Row old = row(key);
        if (old.getSequence() == sequence) {
            replace(key, old, Row.newBuilder());
        }
    }

    /** Enters a row in queues and totals that have nothing of it. */
    void deriveFrom(String key, Row row) {
        gaveUpVotes = true;
        trackVote(key, row, 1);
        trackLocation(key, row, 1);
        trackWanted(key, row, 1);
        trackLarge(key, row, 1);
    }

    public void setLoose(long file, boolean loose) {
        edit(Section.LOOSE_FILES.key(file), loose, () -> NOTHING);
    }

    public long advanceFeed() {
        return state.setLastSequence(ballots.next()).getLastSequence();
    }

    DiskState commit() throws IOException {
        packs.write();
        liveBytesByPack.forEach(
                (pack, bytes) -> edit(Section.PACK_USE.key(pack), bytes > 0, () -> Longs.toByteArray(bytes)));
        state.setStamp(ballots.next()).setBallotCeiling(state.getStamp() + CEILING_MARGIN);
        index.commit(edits, extents, rows, new Index.Summary(state.build(), tenures, votes, gaveUpVotes));
        packs.committed(liveBytesByPack);
        return index.state();
    }

    /** Call whether or not the batch was committed. */
    void end() {
        claimedUploads.forEach(files::forget);
    }

    private boolean store(Payload payload, Row.Builder row) {
        if (payload.hasBlocks()) {
            Location location = packs.append(payload.getBlocks());
            if (location.getPack() != 0) {
                packedBytes += payload.getBlocks().size();
                extents.add(Extent.newBuilder()
                        .setPack(location.getPack())
                        .setOffset(location.getOffset())
                        .setBlocks(payload.getBlocks())
                        .build());
            }
            row.setLocation(location);
            return true;
        }
        OptionalLong file = payload.hasUpload() ? files.claim(payload.getUpload()) : OptionalLong.empty();
        if (file.isPresent()) {
            claimedUploads.add(payload.getUpload());
            row.setLocation(Location.newBuilder().setFile(file.getAsLong()));
        }
        return file.isPresent();
    }

    private void replace(String key, Row old, Row.Builder changed) {
        Vote vote = changed.getVote();
        changed.setLarge(isLarge(vote));
        if (!vote.hasWrite() || vote.getHeld() || vote.getWrite().getInBucket()) {
            changed.clearWantedSinceMs();
        } else if (!changed.hasWantedSinceMs()) {
            changed.setWantedSinceMs(nowMs);
        }
        Row row = changed.build();
        rows.put(key, row);
        if (old.getSequence() != row.getSequence()) {
            trackVote(key, old, -1);
            trackVote(key, row, 1);
        }
        if (!old.getLocation().equals(row.getLocation())) {
            trackLocation(key, old, -1);
            trackLocation(key, row, 1);
        }
        trackWanted(key, old, -1);
        trackWanted(key, row, 1);
        trackLarge(key, old, -1);
        trackLarge(key, row, 1);
    }

    private void trackVote(String key, Row row, int sign) {
        if (!row.hasVote()) {
            return;
        }
        Supplier<byte[]> entry = () -> FeedEntry.newBuilder()
                .setKey(key)
                .setBallot(row.getVote().getBallot())
                .setSequence(row.getSequence())
                .setFirstSequence(row.getFirstSequence())
                .setAtMs(nowMs)
                .setVotesBefore(state.getVotes())
                .build()
                .toByteArray();
        edit(Section.FEED.key(row.getSequence()), sign > 0, entry);
        if (row.getVote().hasWrite()) {
            state.setNewestWriteMs(
                    Math.max(state.getNewestWriteMs(), row.getVote().getWrite().getWrittenAtMs()));
            state.setObjects(state.getObjects() + sign);
            state.setObjectBytes(
                    state.getObjectBytes() + sign * row.getVote().getWrite().getSize());
        } else {
            edit(Section.TOMBSTONES.key(row.getSequence()), sign > 0, entry);
            state.setTombstones(state.getTombstones() + sign);
        }
        state.setVotes(state.getVotes() + Math.max(sign, 0));
    }

    private void trackLocation(String key, Row row, int sign) {
        Location location = row.getLocation();
        long bytes = Blocks.framedSize(row.getVote().getWrite().getSize());
        if (location.getFile() != 0) {
            setLoose(location.getFile(), sign < 0);
        } else if (location.getPack() != 0) {
            long pack = location.getPack();
            edit(Section.PACKED.key(pack, location.getOffset()), sign > 0, () -> key.getBytes(UTF_8));
            liveBytesByPack.put(pack, liveBytesByPack.getOrDefault(pack, packs.liveBytes(pack)) + sign * bytes);
        }
    }

    private void trackWanted(String key, Row row, int sign) {
        if (row.hasWantedSinceMs()) {
            edit(Section.WANTED.key(key, row.getWantedSinceMs()), sign > 0, () -> key.getBytes(UTF_8));
            state.setWanted(state.getWanted() + sign);
        }
    }

    private void trackLarge(String key, Row row, int sign) {
        if (!row.getLarge()) {
            return;
        }
        Write write = row.getVote().getWrite();
        if (write.getClaim() != 0) {
            setClaim(Section.CLAIMS, Index.Claim.of(key, write), sign > 0);
        }
        if (write.getInBucket() && !row.hasLocation()) {
            state.setMovedBytes(state.getMovedBytes() + sign * write.getSize());
            return;
        }
        state.setUnmovedBytes(state.getUnmovedBytes() + sign * write.getSize());
        if (write.getInBucket()) {
            setClaim(Section.FREEABLE, Index.Claim.of(key, write), sign > 0);
        } else {
            edit(Section.OUTGOING.key(key, write.getWrittenAtMs()), sign > 0, () -> key.getBytes(UTF_8));
        }
    }

    private void setClaim(Section section, Index.Claim claim, boolean present) {
        edit(
                section.key(claim.ballot(), claim.writeId()),
                present,
                () -> claim.key().getBytes(UTF_8));
    }

    private void edit(byte[] key, boolean present, Supplier<byte[]> value) {
        edits.add(new IndexDatabase.Edit(key, present ? value.get() : null));
    }
}
