package io.tallyhouse.maintenance.audit;

import com.google.common.collect.Iterables;
import com.google.protobuf.TextFormat;
import io.tallyhouse.data.columns.Footers;
import io.tallyhouse.maintenance.Pages;
import io.tallyhouse.maintenance.PinnedHead;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.IdLine;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.TableState;
import io.tallyhouse.model.catalog.Totals;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Checks that each readable snapshot of one table has its files in the store, and totals that are their sum. */
record SnapshotAudit(Catalog catalog, ObjectStore store, InstantSource clock, TableId table, Findings findings) {
    void run() {
        Head head = catalog.tables().head(TableRef.byId(table));
        boolean dropped = head.getState() == TableState.DROPPED;
        long floor = dropped ? Long.MAX_VALUE : head.getFloor();
        if (!dropped && !whileReadable(() -> checkRetained(floor, head.getSnapshotId(), head.getTotals(), () -> {}))) {
            whileReadable(() -> checkRetainedPinned(floor));
        }
        for (Snapshot held : Pages.keyed(floor, Snapshot::getId, this::heldBelow)) {
            whileReadable(() -> checkHeld(held));
        }
    }

    private List<Snapshot> heldBelow(long snapshotId) {
        return catalog.inventory().heldSnapshots(table, snapshotId, Pages.SIZE);
    }

    /** For a table so busy that its head expires before it has been listed. */
    private void checkRetainedPinned(long floor) {
        try (PinnedHead pin = new PinnedHead(catalog.pins(), clock, table)) {
            checkRetained(floor, pin.snapshot().getId(), pin.snapshot().getTotals(), pin::renewIfDue);
        }
    }

    /** The retained snapshots hold the head's files and those removed since the floor, so each is read once. */
    private void checkRetained(long floor, long headId, Totals headTotals, Runnable keepAlive) {
        if (headId == 0) {
            return;
        }
        TotalsByEntries totals = new TotalsByEntries(floor);
        checkFiles(filesOf(headId), headId, file -> {
            totals.add(file, file.getAddedSnapshot(), Long.MAX_VALUE);
            keepAlive.run();
        });
        Iterable<FileEntry> removed =
                Pages.changes(catalog.tables(), table, ChangeScan.Direction.REMOVED, floor, headId);
        checkFiles(removed, headId, file -> totals.add(file, file.getAddedSnapshot(), file.getRemovedSnapshot()));

        // Listed last: a snapshot that is still retained now had lost no entry while they were summed.
        Iterable<Snapshot> retained = Pages.keyed(
                Math.max(0, floor - 1),
                Snapshot::getId,
                after -> after >= headId
                        ? List.of()
                        : catalog.tables().snapshots(TableRef.byId(table), after, Pages.SIZE));
        for (Snapshot snapshot : Iterables.filter(retained, snapshot -> snapshot.getId() <= headId)) {
            findings.snapshots.increment();
            compare("snapshot " + snapshot.getId(), snapshot.getTotals(), totals.advanceTo(snapshot.getId()));
        }
        compare("the head", headTotals, totals.advanceTo(headId));
    }

    private void checkHeld(Snapshot held) {
        TotalsByEntries totals = new TotalsByEntries(held.getId());
        checkFiles(filesOf(held.getId()), held.getId(), file -> totals.add(file, held.getId(), Long.MAX_VALUE));
        findings.snapshots.increment();
        compare("snapshot " + held.getId(), held.getTotals(), totals.advanceTo(held.getId()));
    }

    private Iterable<FileEntry> filesOf(long snapshotId) {
        return Pages.files(catalog.tables(), table, FileScan.newBuilder().setSnapshotId(snapshotId));
    }

    private void checkFiles(Iterable<FileEntry> files, long newestSnapshot, Consumer<FileEntry> each) {
        for (List<FileEntry> page : Iterables.partition(files, Pages.SIZE)) {
            List<Optional<StoredObject>> stored = store.findIntact(page.stream()
                    .map(file -> TablePaths.key(table, file.getPath()))
                    .toList());
            List<StoredObject> current = new ArrayList<>();
            for (int index = 0; index < page.size(); index++) {
                FileEntry file = page.get(index);
                each.accept(file);
                long holder = file.getRemovedSnapshot() == 0
                        ? newestSnapshot
                        : Math.min(newestSnapshot, file.getRemovedSnapshot() - 1);
                checkFile(file, stored.get(index), holder);
                if (file.getRemovedSnapshot() == 0 && Footers.hasTableColumns(file)) {
                    stored.get(index).ifPresent(current::add);
                }
            }
            new ColumnAudit(catalog.tables(), store, table, findings).run(current);
        }
    }

    private void checkFile(FileEntry file, Optional<StoredObject> stored, long holder) {
        boolean intact = stored.filter(
                        object -> object.writeId() == file.getWriteId() && object.size() == file.getSizeBytes())
                .isPresent();
        // A snapshot never becomes readable again, so one that is readable now was when the store was asked.
        if (!intact && isReadable(holder)) {
            findings.report(
                    stored.isEmpty() ? Problem.Kind.MISSING : Problem.Kind.ALTERED,
                    TablePaths.key(table, file.getPath()),
                    "snapshot %d holds it, as %d bytes".formatted(holder, file.getSizeBytes()));
        }
    }

    /** An id that a rebuild skipped stands for the snapshot before it. */
    private boolean isReadable(long snapshotId) {
        IdLine ids = IdLine.of(catalog.tables().head(TableRef.byId(table)));
        return whileReadable(() -> catalog.tables().snapshot(TableRef.byId(table), ids.idAt(ids.position(snapshotId))));
    }

    private void compare(String whose, Totals stated, Totals summed) {
        if (!stated.equals(summed)) {
            TextFormat.Printer printer = TextFormat.printer().emittingSingleLine(true);
            findings.report(
                    Problem.Kind.WRONG_TOTALS,
                    table.toString(),
                    "%s states { %s} but its files sum to { %s}"
                            .formatted(whose, printer.printToString(stated), printer.printToString(summed)));
        }
    }

    /** Returns false if the snapshot that the check reads expired under it. */
    private static boolean whileReadable(Runnable check) {
        try {
            check.run();
            return true;
        } catch (RequestException problem) {
            if (problem.failure() != Failure.EXPIRED) {
                throw problem;
            }
            return false;
        }
    }
}
