package io.tallyhouse.simulation.clients;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.shard.TableSettings;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.MemoryObjectStore;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.simulation.world.Chance;
import io.tallyhouse.simulation.world.World;
import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Uploads files and commits them, resending with the same key until it has an answer. */
final class SimulatedWriter {
    private static final Duration CREDENTIALS = Duration.ofSeconds(1);
    private static final int MOST_FILES = 4;
    /** More than one command holds. */
    private static final int STAGED_FILES = 520;
    /** The files of a large commit claim this many rows, so that compaction leaves them alone and a run stays cheap. */
    private static final long FULL_ROWS = 10_000_000;

    private final World world;
    private final Chance chance;
    private final Catalog catalog;
    private final ObjectStore store;
    /** For the files of a large commit, of which the store would hardly ever take all. */
    private final MemoryObjectStore objects;

    private final long keyLifetimeMs;
    private boolean owesLargeCommit;

    SimulatedWriter(World world, Catalog catalog, ObjectStore store, MemoryObjectStore objects, Settings settings) {
        this.world = world;
        this.chance = world.chance();
        this.catalog = catalog;
        this.store = store;
        this.objects = objects;
        this.keyLifetimeMs = settings.get(TableSettings.REQUEST_KEY).toMillis();
    }

    void planLargeCommit() {
        owesLargeCommit = true;
    }

    void step(TableRecord table) {
        switch (chance.below(10)) {
            case 0 -> upload(table, Commit.newBuilder(), false);
            case 1 -> resendAcknowledged(table);
            case 2, 3 ->
                commit(
                        table,
                        Commit.newBuilder()
                                .setBaseSnapshotId(
                                        table.readHead(catalog.tables()).getSnapshotId()),
                        List.of());
            case 4, 5, 6 -> overwrite(table);
            default -> append(table);
        }
    }

    /** Whether it was acknowledged. */
    boolean append(TableRecord table) {
        return commit(table, Commit.newBuilder(), List.of());
    }

    void appendAndRead(TableRecord table) {
        append(table);
        table.readFiles(catalog.tables(), table.readHead(catalog.tables()).getSnapshotId());
    }

    boolean appendLarge(TableRecord table) {
        return commit(table, Commit.newBuilder(), List.of(), true);
    }

    private void overwrite(TableRecord table) {
        long head = table.readHead(catalog.tables()).getSnapshotId();
        if (head > 0) {
            List<String> files = List.copyOf(table.readFiles(catalog.tables(), head));
            commit(
                    table,
                    Commit.newBuilder().setReadSnapshotId(head),
                    files.subList(Math.min(chance.below(MOST_FILES), files.size() - 1), files.size()));
        }
    }

    private boolean commit(TableRecord table, Commit.Builder commit, List<String> removed) {
        return commit(table, commit, removed, owesLargeCommit && chance.oneIn(6));
    }

    private boolean commit(TableRecord table, Commit.Builder commit, List<String> removed, boolean large) {
        List<FileEntry> added =
                !large && removed.isEmpty() && chance.oneIn(2) ? attach(table, commit) : upload(table, commit, large);
        owesLargeCommit &= !large;
        commit.addSnapshotsBuilder()
                .setOperation(removed.isEmpty() ? Operation.APPEND : Operation.OVERWRITE)
                .addAllAdd(added)
                .addAllRemove(removed);
        UUID version7 = new UUID(world.wallTimeMs() << 16 | 0x7000, chance.anyLong());
        commit.addKeysBuilder().setKey(version7.toString());
        Write write = new Write(
                commit.build(),
                table.rowsIn(Lists.transform(added, FileEntry::getPath)),
                table.rowsIn(removed),
                world.wallTimeMs());
        table.writes.add(write);
        while (!settled(table, write)) {
            world.sleep(chance.nanos(10, 300));
        }
        return write.snapshotId != 0;
    }

    private void resendAcknowledged(TableRecord table) {
        List<Write> acknowledged =
                table.writes.stream().filter(write -> write.snapshotId != 0).toList();
        if (!acknowledged.isEmpty()) {
            world.count("resends");
            settled(table, chance.pick(acknowledged));
        }
    }

    /** False if it should be sent again. */
    private boolean settled(TableRecord table, Write write) {
        try {
            table.acknowledged(
                    write, catalog.commits().commit(table.ref, write.commit).getSnapshotId());
            world.count(write.added.size() + write.removed.size() < STAGED_FILES ? "commits" : "staged commits");
            return true;
        } catch (RequestException failed) {
            if (failed.failure() == Failure.UNKNOWN || failed.failure() == Failure.UNAVAILABLE) {
                return false;
            }
            refused(table, write, failed);
            return true;
        }
    }

    private void refused(TableRecord table, Write write, RequestException refusal) {
        world.count("commits refused as " + refusal.failure());
        // The leader's clock may be a second ahead. Past its lifetime a key may be forgotten, with its table.
        boolean mayBeForgotten = world.wallTimeMs() + 1_000 >= write.sentAtMs + keyLifetimeMs
                && (refusal.failure() == Failure.EXPIRED
                        || (refusal.failure() == Failure.NO_SUCH_TABLE && table.dropSent));
        if (!mayBeForgotten) {
            world.require(
                    write.snapshotId == 0,
                    () -> "a resend got another answer: '" + refusal.getMessage() + "' for " + write);
            write.refused = true;
        }
    }

    private List<FileEntry> attach(TableRecord table, Commit.Builder commit) {
        List<FileEntry> files = new ArrayList<>();
        for (int left = 1 + chance.below(3); left > 0; left--) {
            String path = table.newPath();
            long row = table.rowsIn(path).getFirst();
            ByteString content = ByteString.copyFrom(NumberedRows.fileOf(row));
            commit.addAttachmentsBuilder().setPath(path).setContent(content);
            files.add(FileEntry.newBuilder()
                    .setPath(path)
                    .setRecordCount(1)
                    .setSizeBytes(content.size())
                    .addSplitOffsets(row)
                    .build());
        }
        return files;
    }

    /** Uploads a commit's files side by side. */
    private List<FileEntry> upload(TableRecord table, Commit.Builder commit, boolean large) {
        long expiryNanos = world.nowNanos() + CREDENTIALS.toNanos();
        catalog.commits().allowWrites(table.ref, CREDENTIALS);
        if (world.nowNanos() >= expiryNanos) {
            throw Failure.UNAVAILABLE.because("the credentials came too late");
        }
        List<FileEntry> files = new ArrayList<>();
        List<CompletableFuture<Void>> uploads = new ArrayList<>();
        for (int left = large ? STAGED_FILES : 1 + chance.below(2); left > 0; left--) {
            String path = table.newPath();
            String key = TablePaths.key(table.ref.id(), path);
            byte[] content =
                    large ? new byte[1] : NumberedRows.fileOf(table.rowsIn(path).getFirst());
            files.add(FileEntry.newBuilder()
                    .setPath(path)
                    .setRecordCount(large ? FULL_ROWS : 1)
                    .setSizeBytes(content.length)
                    .build());
            if (large) {
                keepReceipt(commit, path, objects.put(key, content));
            } else {
                uploads.add(world.spawn(() -> tryUpload(commit, key, content)));
            }
        }
        uploads.forEach(world::await);
        return files;
    }

    /** The file is committed even if this fails, so the catalog must find out whether it is there. */
    private void tryUpload(Commit.Builder commit, String key, byte[] content) {
        try {
            keepReceipt(commit, TablePaths.pathOfKey(key), store.put(key, new ByteArrayInputStream(content)));
        } catch (RequestException failed) {
            world.count("failed uploads");
        }
    }

    /** Some files come with receipts, so that the commit does not look for them in the store. */
    private void keepReceipt(Commit.Builder commit, String path, StoredObject object) {
        if (chance.oneIn(2)) {
            commit.addKnownUploadsBuilder()
                    .setPath(path)
                    .setWriteId(object.writeId())
                    .setWrittenAtMs(object.writtenAtMs());
        }
    }
}
