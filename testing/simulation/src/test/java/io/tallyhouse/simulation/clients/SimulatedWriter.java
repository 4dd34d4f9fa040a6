package io.tallyhouse.simulation.clients;

import io.tallyhouse.catalog.table.TableSettings;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.MemoryObjectStore;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.simulation.world.Chance;
import io.tallyhouse.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Uploads files and commits them, resending with the same key until it has an answer. */
final class SimulatedWriter {
    private static final Duration CREDENTIALS = Duration.ofSeconds(1);
    private static final int MOST_FILES = 4;

    private final World world;
    private final Chance chance;
    private final Catalog catalog;
    private final MemoryObjectStore store;
    private final long keyLifetimeMs;

    SimulatedWriter(World world, Catalog catalog, MemoryObjectStore store, Settings settings) {
        this.world = world;
        this.chance = world.chance();
        this.catalog = catalog;
        this.store = store;
        this.keyLifetimeMs = settings.get(TableSettings.REQUEST_KEY).toMillis();
    }

    void step(TableRecord table) {
        switch (chance.below(10)) {
            case 0 -> upload(table, Commit.newBuilder());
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
        List<FileEntry> added = upload(table, commit);
        commit.addSnapshotsBuilder()
                .setOperation(removed.isEmpty() ? Operation.APPEND : Operation.OVERWRITE)
                .addAllAdd(added)
                .addAllRemove(removed);
        UUID version7 = new UUID(world.wallTimeMs() << 16 | 0x7000, chance.anyLong());
        commit.addKeysBuilder().setKey(version7.toString());
        Write write = new Write(commit.build(), world.wallTimeMs());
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
            world.count("commits");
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

    /** Some files come with receipts, so that the commit does not look for them in the store. */
    private List<FileEntry> upload(TableRecord table, Commit.Builder commit) {
        long expiryNanos = world.nowNanos() + CREDENTIALS.toNanos();
        catalog.commits().allowWrites(table.ref, CREDENTIALS);
        if (world.nowNanos() >= expiryNanos) {
            throw Failure.UNAVAILABLE.because("the credentials came too late");
        }
        List<FileEntry> files = new ArrayList<>();
        for (int count = chance.below(2); count < 2; count++) {
            String path = "data/" + Long.toUnsignedString(chance.anyLong(), 36);
            StoredObject object = store.put(TablePaths.key(table.ref.id(), path), new byte[1]);
            files.add(FileEntry.newBuilder()
                    .setPath(path)
                    .setRecordCount(1)
                    .setSizeBytes(1)
                    .build());
            if (chance.oneIn(2)) {
                commit.addKnownUploadsBuilder()
                        .setPath(path)
                        .setWriteId(object.writeId())
                        .setWrittenAtMs(object.writtenAtMs());
            }
        }
        return files;
    }
}
