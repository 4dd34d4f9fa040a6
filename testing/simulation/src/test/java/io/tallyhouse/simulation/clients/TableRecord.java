package io.tallyhouse.simulation.clients;

import io.tallyhouse.maintenance.Pages;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.simulation.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** What the clients have sent to one table and been told of it, checked against the catalog's promises. */
final class TableRecord {
    final TableRef ref;
    final List<Write> writes = new ArrayList<>();
    boolean dropSent;
    boolean dropped;

    private final World world;
    private final Map<Long, Write> bySnapshot = new HashMap<>();
    private final Map<String, Write> removers = new HashMap<>();
    private final SortedMap<Long, Set<String>> listings = new TreeMap<>();
    private long highestSnapshot;
    private long highestFloor;

    TableRecord(World world, TableRef ref) {
        this.world = world;
        this.ref = ref;
    }

    /** Reads the head by name, which must show everything that any client had been told when the read began. */
    Head readHead(Tables tables) {
        long snapshotBefore = highestSnapshot;
        long floorBefore = highestFloor;
        boolean droppedBefore = dropped;
        Head head = tables.head(ref);
        world.require(!droppedBefore, () -> "a dropped table reappeared");
        world.require(head.getSnapshotId() >= snapshotBefore, () -> "the head went back to " + head.getSnapshotId());
        world.require(head.getFloor() >= floorBefore, () -> "expired snapshots reappeared");
        highestSnapshot = Math.max(highestSnapshot, head.getSnapshotId());
        highestFloor = Math.max(highestFloor, head.getFloor());
        return head;
    }

    Set<String> readFiles(Tables tables, long snapshotId) {
        Set<String> paths = new TreeSet<>();
        Pages.files(tables, ref.id(), FileScan.newBuilder().setSnapshotId(snapshotId))
                .forEach(file -> paths.add(file.getPath()));
        Set<String> first = listings.computeIfAbsent(snapshotId, _ -> paths);
        world.require(first.equals(paths), () -> "snapshot %d held %s, and now %s".formatted(snapshotId, first, paths));
        return paths;
    }

    void acknowledged(Write write, long snapshotId) {
        world.require(
                write.snapshotId == 0 || write.snapshotId == snapshotId,
                () -> "a resend got another answer: " + snapshotId + " for " + write);
        write.snapshotId = snapshotId;
        highestSnapshot = Math.max(highestSnapshot, snapshotId);
        Write owner = bySnapshot.computeIfAbsent(snapshotId, _ -> write);
        world.require(owner == write, () -> "one snapshot id went to both " + owner + " and " + write);
        world.require(
                !write.commit.hasBaseSnapshotId() || write.commit.getBaseSnapshotId() == snapshotId - 1,
                () -> write + " did not land on its base");
        for (String path : write.removed()) {
            Write remover = removers.computeIfAbsent(path, _ -> write);
            world.require(remover == write, () -> "conflicting commits both landed: " + remover + " and " + write);
        }
    }

    /** Every snapshot that was ever read holds the files of the commits up to it, each whole, and no others. */
    void checkListings() {
        Set<String> perhapsRemoved = new HashSet<>();
        writes.stream()
                .filter(write -> write.snapshotId == 0 && !write.refused)
                .forEach(write -> perhapsRemoved.addAll(write.removed()));
        for (Write write : writes) {
            List<String> added = write.added().stream()
                    .filter(path -> !perhapsRemoved.contains(path))
                    .toList();
            listings.forEach((snapshotId, paths) -> checkListing(write, added, snapshotId, paths));
        }
    }

    private void checkListing(Write write, List<String> added, long snapshotId, Set<String> paths) {
        boolean landed = write.snapshotId == 0
                ? !write.refused && added.stream().anyMatch(paths::contains)
                : write.snapshotId <= snapshotId;
        for (String path : added) {
            Write remover = removers.get(path);
            boolean expected = landed && (remover == null || remover.snapshotId > snapshotId);
            world.require(
                    paths.contains(path) == expected,
                    () -> "snapshot %d %s %s of %s".formatted(snapshotId, expected ? "lacks" : "has", path, write));
        }
    }
}
