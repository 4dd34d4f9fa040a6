package io.tallyhouse.catalog.machine.retention;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.machine.files.Emptyings;
import io.tallyhouse.catalog.machine.files.EntryCursor;
import io.tallyhouse.catalog.machine.files.EntryKeys;
import io.tallyhouse.catalog.machine.files.EntrySketch;
import io.tallyhouse.catalog.machine.files.FileChoice;
import io.tallyhouse.catalog.machine.files.NewerRows;
import io.tallyhouse.catalog.machine.files.OtherSpecs;
import io.tallyhouse.catalog.machine.files.RowFilter;
import io.tallyhouse.catalog.machine.files.SomePartitions;
import io.tallyhouse.catalog.machine.files.StoredEntry;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.PageBudget;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.EncodedFilePage;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.TableLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.SchemaParser;
import org.jspecify.annotations.Nullable;

/** Lists a snapshot's files a page at a time. A page token is the snapshot id and the next entry key. */
public final class SnapshotFiles {
    private record LayoutVersion(TableId table, long version) {}

    private static final long LAYOUT_CACHE_BYTES = 8 << 20;

    /** Only queries use it, so it cannot make replicas differ. */
    private final Cache<LayoutVersion, TableLayout> layouts = Caffeine.newBuilder()
            .maximumWeight(LAYOUT_CACHE_BYTES)
            .<LayoutVersion, TableLayout>weigher((version, layout) -> layout.estimatedBytes())
            .build();

    public EncodedFilePage files(TableView table, FileScan scan, boolean pinnedWillDo) {
        byte[] token = scan.getPageToken().toByteArray();
        long snapshotId = snapshotOf(table, scan, token);
        SnapshotHistory.require(table, snapshotId, pinnedWillDo);
        List<FileChoice> choices = new ArrayList<>();
        if (scan.hasPartition()) {
            choices.add(new SomePartitions(scan.getPartition(), scan.getMorePartitionsList()));
        }
        if (scan.hasDataOutsideSpec()) {
            choices.add(new OtherSpecs(scan.getDataOutsideSpec()));
        }
        if (scan.getRowsAfter() > 0) {
            choices.add(NewerRows.of(table, scan.getRowsAfter()));
        }
        rowFilter(table, scan).ifPresent(choices::add);
        List<StoredEntry> young = table.openChunk.mayHoldWanted(partition -> skip(choices, partition))
                ? table.openChunk.entries(addedAfter(scan), snapshotId)
                : List.of();
        try (EntryCursor cursor =
                new EntryCursor(table, snapshotId, young, token.length == 0 ? token : Key.tail(token, Long.BYTES))) {
            return fill(cursor, snapshotId, Emptyings.emptiedThrough(table, snapshotId), scan, choices);
        }
    }

    /** Empty if the scan's filter rules nothing out. */
    public Optional<FileChoice> rowFilter(TableView table, FileScan scan) {
        return !scan.getFilterJson().isEmpty() && keepsItsMeaning(table, scan)
                ? Optional.of(new RowFilter(layout(table), scan.getFilterJson()))
                : Optional.empty();
    }

    private static EncodedFilePage fill(
            EntryCursor cursor, long snapshotId, long emptiedThrough, FileScan scan, List<FileChoice> choices) {
        PageBudget budget = new PageBudget(
                scan.getLimit(),
                choices.stream().mapToInt(FileChoice::cost).max().orElse(1));
        EncodedFilePage.Builder page = EncodedFilePage.newBuilder().setSnapshotId(snapshotId);
        Set<Integer> fieldIds =
                choices.stream().flatMap(choice -> choice.fieldIds().stream()).collect(Collectors.toSet());
        byte[] wantedPartition = null;
        List<FileChoice> undecided = choices;
        StoredEntry entry = cursor.entry();
        for (; entry != null && budget.hasRoom(); entry = cursor.entry()) {
            byte[] partition = EntryKeys.partitionPrefix(entry.key());
            byte[] skipTo = Arrays.equals(partition, wantedPartition) ? null : skip(choices, partition);
            long added = entry.addedSnapshot();
            if (skipTo == null && added > snapshotId) {
                skipTo = Key.after(partition);
            } else if (skipTo == null && added <= emptiedThrough) {
                skipTo = new Key().add(partition).addLong(emptiedThrough).end();
            } else if (skipTo == null && added <= addedAfter(scan) && EntryKeys.group(partition) == EntryKeys.DATA) {
                skipTo = new Key().add(partition).addLong(addedAfter(scan)).end();
            }
            if (skipTo != null) {
                budget.skip(1);
                cursor.seek(skipTo);
                continue;
            }
            if (!Arrays.equals(partition, wantedPartition)) {
                wantedPartition = partition;
                undecided = choices.stream()
                        .filter(choice -> !choice.wantsAll(partition))
                        .toList();
            }
            int pruned = undecided.isEmpty() ? 0 : cursor.skipChunkUnless(mayWantAny(undecided, fieldIds));
            if (pruned > 0) {
                budget.skip(pruned);
                continue;
            }
            if (isWanted(entry, snapshotId, undecided, fieldIds)) {
                ByteString file = entry.listed();
                page.addFiles(scan.getWithoutStatistics() ? EntrySketch.withoutStatistics(file) : file);
                budget.take(file.size());
            } else {
                budget.skip(1);
            }
            cursor.next();
        }
        if (entry != null) {
            page.setNextPageToken(ByteString.copyFrom(
                    new Key().addLong(snapshotId).add(entry.key()).bytes()));
        }
        return page.build();
    }

    /** No row is newer than its file. */
    private static long addedAfter(FileScan scan) {
        return Math.max(scan.getDataAddedAfter(), scan.getRowsAfter());
    }

    private static Predicate<ByteString> mayWantAny(List<FileChoice> choices, Set<Integer> fieldIds) {
        return bounds -> choices.stream().allMatch(choice -> choice.mayWantAny(EntrySketch.of(bounds, fieldIds)));
    }

    private static boolean isWanted(
            StoredEntry entry, long snapshotId, List<FileChoice> choices, Set<Integer> fieldIds) {
        if (!entry.isLive() && entry.removedSnapshot() <= snapshotId) {
            return false;
        }
        if (choices.isEmpty()) {
            return true;
        }
        FileEntry file = EntrySketch.of(entry.encoded(), fieldIds);
        return choices.stream().allMatch(choice -> choice.wants(file));
    }

    private static byte @Nullable [] skip(List<FileChoice> choices, byte[] partition) {
        for (FileChoice choice : choices) {
            byte[] skipTo = choice.skip(partition);
            if (skipTo != null) {
                return skipTo;
            }
        }
        return null;
    }

    private static long snapshotOf(TableView table, FileScan scan, byte[] token) {
        if (token.length == 0) {
            return scan.hasSnapshotId() ? scan.getSnapshotId() : table.head().getSnapshotId();
        }
        if (token.length <= Long.BYTES || (scan.hasSnapshotId() && scan.getSnapshotId() != Key.longAt(token, 0))) {
            throw Failure.INVALID.because("the page token is not from this listing");
        }
        return Key.longAt(token, 0);
    }

    /** After a rename, a name in the filter may be another column's. A snapshot of replaced columns is listed with its own. */
    private boolean keepsItsMeaning(TableView table, FileScan scan) {
        int schemaId = table.head().getSchemaId();
        if (scan.hasFilterSchemaId()) {
            schemaId = scan.getFilterSchemaId();
        } else if (Definitions.isFromBeforeRedefinition(layout(table).definition(), scan.getSnapshotId())) {
            if (scan.getSnapshotId() != 0 && !SnapshotHistory.isReadable(table, scan.getSnapshotId())) {
                return false;
            }
            schemaId = SnapshotHistory.snapshot(table, scan.getSnapshotId()).getSchemaId();
        }
        if (schemaId == table.head().getSchemaId()) {
            return true;
        }
        DefinitionPart then = DefinitionVersions.findPart(table, DefinitionPart.Kind.SCHEMA, schemaId);
        return then != null
                && RowFilter.meansTheSame(
                        scan.getFilterJson(),
                        SchemaParser.fromJson(then.getJson()),
                        layout(table).schema());
    }

    private TableLayout layout(TableView table) {
        return layouts.get(
                new LayoutVersion(table.id, table.head().getDefinitionVersion()),
                version -> TableLayout.parse(table.definition(), DefinitionVersions.layoutParts(table)));
    }
}
