package io.tallyhouse.simulation.clients;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tallyhouse.maintenance.Pages;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.AttachedName;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.SizedVersion;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.simulation.world.World;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** What the clients have sent to one table and been told of it, checked against the catalog's promises. */
final class TableRecord {
    private static final String UPLOADED = "data/row-";

    private record Listing(Set<String> paths, Set<Long> rows) {}

    final TableRef ref;
    final List<Write> writes = new ArrayList<>();
    boolean dropSent;
    boolean dropped;

    private final World world;
    private final FailingStore store;
    private final Map<Long, Write> bySnapshot = new HashMap<>();
    private final Map<Long, Write> removers = new HashMap<>();
    private final SortedMap<Long, Listing> listings = new TreeMap<>();
    private final Map<String, List<Long>> knownRows = new HashMap<>();
    private long lastRow;
    private long highestSnapshot;
    private long highestFloor;

    TableRecord(World world, FailingStore store, TableRef ref) {
        this.world = world;
        this.store = store;
        this.ref = ref;
    }

    /** A writer's file stands for one row, whose number is in its name, and in its split offset in case it is renamed. */
    String newPath() {
        return UPLOADED + ++lastRow;
    }

    List<Long> rowsIn(Collection<String> paths) {
        return paths.stream().flatMap(path -> rowsIn(path).stream()).toList();
    }

    List<Long> rowsIn(String path) {
        if (path.startsWith(UPLOADED)) {
            return List.of(Long.parseLong(path.substring(UPLOADED.length())));
        }
        return knownRows.computeIfAbsent(path, _ -> {
            world.count("merged files read");
            return NumberedRows.rowsOf(store.contentOf(TablePaths.key(ref.id(), path)));
        });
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

    boolean isAttached(String path) {
        return AttachedName.parse(ref.id(), path).isPresent();
    }

    /** Whether the attached ones among these files can be read, each with the bytes that its writer sent. */
    boolean attachedAreWhole(ObjectStore files, Collection<String> paths) {
        List<String> attached = paths.stream().filter(this::isAttached).toList();
        List<SizedVersion> found =
                files.findAll(Lists.transform(attached, path -> TablePaths.key(ref.id(), path))).stream()
                        .flatMap(Optional::stream)
                        .map(StoredObject::sized)
                        .toList();
        try {
            return files.readAll(found)
                    .equals(Lists.transform(
                            attached,
                            path -> ByteString.copyFrom(
                                    NumberedRows.fileOf(rowsIn(path).getFirst()))));
        } catch (RequestException failed) {
            if (failed.failure() != Failure.NOT_FOUND) {
                throw failed;
            }
            return false;
        }
    }

    Set<String> readFiles(Tables tables, long snapshotId) {
        Set<String> paths = new TreeSet<>();
        for (FileEntry file :
                Pages.files(tables, ref.id(), FileScan.newBuilder().setSnapshotId(snapshotId))) {
            paths.add(file.getPath());
            if (isAttached(file.getPath())) {
                knownRows.put(file.getPath(), file.getSplitOffsetsList());
            }
        }
        Set<String> first = listings.computeIfAbsent(snapshotId, _ -> listing(snapshotId, paths))
                .paths();
        world.require(first.equals(paths), () -> "snapshot %d held %s, and now %s".formatted(snapshotId, first, paths));
        return paths;
    }

    private Listing listing(long snapshotId, Set<String> paths) {
        Set<Long> rows = new HashSet<>();
        for (long row : rowsIn(paths)) {
            world.require(rows.add(row), () -> "snapshot %d has row %d twice".formatted(snapshotId, row));
        }
        return new Listing(paths, rows);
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
        for (long row : write.removed) {
            Write remover = removers.computeIfAbsent(row, _ -> write);
            world.require(remover == write, () -> "conflicting commits both landed: " + remover + " and " + write);
        }
    }

    /** Every snapshot that was ever read holds the rows of the commits up to it, each whole, and no others. */
    void checkListings() {
        Set<Long> perhapsRemoved = new HashSet<>();
        writes.stream()
                .filter(write -> write.snapshotId == 0 && !write.refused)
                .forEach(write -> perhapsRemoved.addAll(write.removed));
        for (Write write : writes) {
            List<Long> added = write.added.stream()
                    .filter(row -> !perhapsRemoved.contains(row))
                    .toList();
            listings.forEach((snapshotId, listing) -> checkListing(write, added, snapshotId, listing.rows()));
        }
    }

    private void checkListing(Write write, List<Long> added, long snapshotId, Set<Long> rows) {
        boolean landed = write.snapshotId == 0
                ? !write.refused && added.stream().anyMatch(rows::contains)
                : write.snapshotId <= snapshotId;
        for (long row : added) {
            Write remover = removers.get(row);
            boolean expected = landed && (remover == null || remover.snapshotId > snapshotId);
            world.require(
                    rows.contains(row) == expected,
                    () -> "snapshot %d %s row %d of %s".formatted(snapshotId, expected ? "lacks" : "has", row, write));
        }
    }
}
