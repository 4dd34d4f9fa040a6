package io.tallyhouse.maintenance.audit;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.tallyhouse.data.columns.Footers;
import io.tallyhouse.data.decoder.ReaderProcesses;
import io.tallyhouse.data.decoder.RowFiles;
import io.tallyhouse.data.decoder.UnreadableFileException;
import io.tallyhouse.data.parquet.FileShape;
import io.tallyhouse.data.parquet.FooterAudit;
import io.tallyhouse.data.parquet.PostedFooter;
import io.tallyhouse.maintenance.Pages;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.TableState;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.SizedVersion;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Reads the rows of a table's current data files, for what an earlier release or a writer has described wrongly. */
record RowAudit(Tables tables, ObjectStore store, ReaderProcesses readers, TableId table, Findings findings) {
    /** No larger file can be posted by default, and one is held whole while its footer is checked. */
    private static final long MAX_POSTED_BYTES = 32 << 20;

    /** A file's place among those that were ever added. It outlasts the expiry of snapshots, unlike a listing's token. */
    record Place(long snapshot, int ordinal) {
        static final Place START = new Place(1, 0);
    }

    /** Returns where to go on, if the time was up first. */
    Optional<Place> run(Place from, BooleanSupplier isTimeUp) {
        Head head = tables.head(TableRef.byId(table));
        if (head.getState() != TableState.LIVE || head.getIsView()) {
            return Optional.empty();
        }
        TableLayout layout = tables.layout(table, head.getDefinitionVersion());
        if (from.equals(Place.START)) {
            checkFieldIds(layout);
        }
        if (head.getSnapshotId() < from.snapshot()) {
            return Optional.empty();
        }
        boolean begun = false;
        for (FileEntry file : Pages.additions(tables, table, from.snapshot() - 1, head.getSnapshotId())) {
            if (file.getKind() == FileKind.DATA
                    && file.getRemovedSnapshot() == 0
                    && Footers.hasTableColumns(file)
                    && (file.getAddedSnapshot() > from.snapshot() || file.getOrdinal() >= from.ordinal())) {
                if (begun && isTimeUp.getAsBoolean()) {
                    return Optional.of(new Place(file.getAddedSnapshot(), file.getOrdinal()));
                }
                begun = true;
                checkIfReadable(layout, file);
            }
        }
        return Optional.empty();
    }

    private void checkFieldIds(TableLayout layout) {
        SetMultimap<Integer, String> meanings = HashMultimap.create();
        layout.specs().values().stream()
                .flatMap(spec -> spec.fields().stream())
                .filter(field -> !field.transform().isVoid())
                .forEach(field -> meanings.put(field.fieldId(), field.transform() + " of column " + field.sourceId()));
        meanings.asMap().forEach((id, all) -> {
            if (all.size() > 1) {
                findings.report(
                        Problem.Kind.CLASHING_PARTITIONS,
                        table.toString(),
                        "partition field %d is each of %s".formatted(id, all));
            }
        });
    }

    private void checkIfReadable(TableLayout layout, FileEntry file) {
        String key = TablePaths.key(table, file.getPath());
        try {
            check(layout, file, key);
        } catch (UnreadableFileException unreadable) {
            findings.report(Problem.Kind.UNREAD, key, String.valueOf(unreadable.getMessage()));
        } catch (RequestException unread) {
            if (store.findIntact(List.of(key)).getFirst().isPresent()) {
                throw unread;
            }
            // It is damaged, unless it has been collected meanwhile.
            if (store.find(key).isPresent()) {
                findings.report(Problem.Kind.MISSING, key, "its rows cannot be read");
            }
        }
    }

    private void check(TableLayout layout, FileEntry file, String key) {
        EntryAudit entry = new EntryAudit(layout, file);
        Optional<FooterAudit> footer = footerAudit(layout, file, key);
        new RowFiles(store, table, layout, readers, () -> {})
                .open(List.of(file))
                .forEach(rows -> rows.forEachRow(layout.schema(), (row, _) -> {
                    entry.add(row);
                    footer.ifPresent(audit -> audit.add(row));
                }));
        if (entry.misfiledRows() > 0) {
            findings.report(
                    Problem.Kind.MISFILED, key, entry.misfiledRows() + " of its rows belong in other partitions");
        } else if (!entry.untrueColumns().isEmpty()) {
            findings.report(Problem.Kind.WRONG_STATISTICS, key, "its entry is untrue of " + entry.untrueColumns());
        } else if (!footer.map(FooterAudit::holds).orElse(true)) {
            findings.report(
                    Problem.Kind.WRONG_STATISTICS, key, "its own statistics, indexes or bloom filters hide rows");
        }
    }

    /** Empty for a file that could not have been kept as it was posted. */
    private Optional<FooterAudit> footerAudit(TableLayout layout, FileEntry file, String key) {
        if (file.getSizeBytes() > MAX_POSTED_BYTES) {
            return Optional.empty();
        }
        byte[] content = store.readWhole(new SizedVersion(key, file.getWriteId(), file.getSizeBytes()))
                .toByteArray();
        try {
            PostedFooter footer = PostedFooter.of(content);
            FileShape shape = new FileShape(footer, layout);
            return shape.isStandard() ? Optional.of(shape.audit(footer, _ -> {})) : Optional.empty();
        } catch (RequestException unfit) {
            return Optional.empty();
        }
    }
}
