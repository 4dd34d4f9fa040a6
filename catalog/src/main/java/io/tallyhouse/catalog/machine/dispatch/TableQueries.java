package io.tallyhouse.catalog.machine.dispatch;

import com.google.common.collect.Lists;
import com.google.protobuf.MessageLite;
import io.tallyhouse.catalog.machine.commit.Edits;
import io.tallyhouse.catalog.machine.commit.EventIds;
import io.tallyhouse.catalog.machine.commit.PastImports;
import io.tallyhouse.catalog.machine.commit.StagedCommitRows;
import io.tallyhouse.catalog.machine.commit.StreamingWriters;
import io.tallyhouse.catalog.machine.files.AttachedRows;
import io.tallyhouse.catalog.machine.files.ChangeListing;
import io.tallyhouse.catalog.machine.files.KnownObjects;
import io.tallyhouse.catalog.machine.files.Narrowing;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.retention.Chores;
import io.tallyhouse.catalog.machine.retention.DefinitionVersions;
import io.tallyhouse.catalog.machine.retention.HeldSnapshots;
import io.tallyhouse.catalog.machine.retention.Leases;
import io.tallyhouse.catalog.machine.retention.PinIndex;
import io.tallyhouse.catalog.machine.retention.RenderingRows;
import io.tallyhouse.catalog.machine.retention.RequestKeys;
import io.tallyhouse.catalog.machine.retention.RestorePoints;
import io.tallyhouse.catalog.machine.retention.SnapshotFiles;
import io.tallyhouse.catalog.machine.retention.SnapshotHistory;
import io.tallyhouse.catalog.machine.retention.Sweeps;
import io.tallyhouse.catalog.machine.rows.Censuses;
import io.tallyhouse.catalog.machine.rows.PageBudget;
import io.tallyhouse.catalog.machine.rows.Rebuilds;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.ShardLevel;
import io.tallyhouse.catalog.machine.rows.ShardMeters;
import io.tallyhouse.catalog.machine.rows.ShardTenants;
import io.tallyhouse.catalog.machine.rows.TableRows;
import io.tallyhouse.catalog.protocol.tables.ColumnNames;
import io.tallyhouse.catalog.protocol.tables.HoldRequest;
import io.tallyhouse.catalog.protocol.tables.RestorePoint;
import io.tallyhouse.catalog.protocol.tables.TableQuery;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.catalog.protocol.tables.TableRow;
import io.tallyhouse.catalog.protocol.tables.Target;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.EncodedFilePage;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.Rendering;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.TableDescription;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Hands each query to the class that knows its rows. */
final class TableQueries {
    private final SnapshotFiles listing = new SnapshotFiles();
    private final DueIndex dueIndex = new DueIndex();

    TableReply.Builder answer(TableQuery query, LogPosition now, Rows rows) {
        Target target = query.getTarget();
        return switch (query.getQueryCase()) {
            case NAMING -> naming(target, now, rows);
            case DUE -> dueIndex.due(rows, target.getShard(), query.getDue(), now);
            case SURVEY -> TableReply.newBuilder().setSurvey(BackupRows.withAge(dueIndex.survey(rows, now), now, rows));
            case METERS -> ShardMeters.page(query.getMeters(), rows);
            case SIZE_CHECK -> ShardMeters.check(query.getSizeCheck(), rows);
            case DOOMED -> Chores.doomed(query, now, rows);
            case DROPS_PAUSED -> BackupRows.dropsPaused(now, rows);
            case LANDING_AMONG -> BackupRows.landingAmong(query.getLandingAmong(), rows);
            case PINS_OF_TENANT ->
                TableReply.newBuilder().addAllListedPins(PinIndex.page(target, query.getPinsOfTenant(), rows));
            case TABLES ->
                TableReply.newBuilder()
                        .addAllTables(ShardTenants.allTables(
                                rows, target, PageBudget.cap(query.getTables().getLimit())));
            default -> {
                TableRow stored = TableRows.stored(target, rows);
                if (stored == null || !TableRows.exists(stored)) {
                    throw TableRows.noSuchTable(target);
                }
                TableView table = new TableView(target, stored, query.getPolicy(), now, rows);
                table.requireReachable(target);
                if (target.hasName()) {
                    Rebuilds.requireConfirmed(table, 0);
                }
                yield answer(query, table);
            }
        };
    }

    static TableReply.Builder naming(Target target, LogPosition now, Rows rows) {
        TableRow stored = TableRows.stored(target, rows);
        TableReply.Builder reply = TableReply.newBuilder()
                .setTimeMs(now.logTimeMs())
                .setIdFloor(Rebuilds.floor(Censuses.read(rows)).value());
        if (stored == null) {
            return reply;
        }
        if (stored.getHead().getTotals().getRecords() == 0
                && stored.getLastDataRemoval() == 0
                && ShardLevel.of(rows).has(Change.KEPT_DROPS_UNCAPPED)) {
            reply.setNeverHadARow(true);
        }
        return reply.setHead(stored.getHead());
    }

    static TableDescription describe(TableView table) {
        return TableDescription.newBuilder()
                .setHead(table.row.getHead())
                .setDefinition(table.definition())
                .setLastMove(
                        table.row.getLastMove() == 0
                                ? 0
                                : Math.max(table.row.getLastMove(), table.row.getLastUndelete()))
                .addAllWriterMarkers(StreamingWriters.markers(table))
                .addAllRestorePoints(Lists.transform(RestorePoints.of(table), RestorePoint::getSnapshotId))
                .build();
    }

    private TableReply.Builder answer(TableQuery query, TableView table) {
        TableReply.Builder reply = TableReply.newBuilder();
        boolean byId = !query.getTarget().hasName();
        return switch (query.getQueryCase()) {
            case HEAD -> reply.setHead(table.row.getHead());
            case DESCRIBE -> reply.setDescription(describe(table));
            case DEFINITION -> reply.setDefinition(DefinitionVersions.version(table, query.getDefinition()));
            case PARTS -> reply.addAllParts(parts(table, query.getParts()));
            case LAYOUT -> reply.setDefinition(table.definition()).addAllParts(DefinitionVersions.layoutParts(table));
            case SNAPSHOTS ->
                reply.addAllSnapshots(SnapshotHistory.page(
                        table,
                        query.getSnapshots().getFrom(),
                        query.getSnapshots().getLimit()));
            case SNAPSHOT -> {
                SnapshotHistory.require(table, query.getSnapshot(), byId);
                yield reply.addSnapshots(
                        SnapshotHistory.snapshot(table, query.getSnapshot()).toByteString());
            }
            case SNAPSHOT_AT_WALL_MS ->
                reply.addSnapshots(
                        SnapshotHistory.at(table, query.getSnapshotAtWallMs()).toByteString());
            case DISPLACED_MARKER -> snapshots(StreamingWriters.displaced(table, query.getDisplacedMarker()).stream());
            case IMPORTS -> imports(table, query.getImports());
            case FILES -> reply.setEncodedFiles(files(table, query.getFiles(), byId));
            case CHANGES -> reply.setEncodedFiles(ChangeListing.changes(table, query.getChanges()));
            case EDITS ->
                reply.setEdits(Edits.check(
                        table, query.getEdits().getSnapshotId(), listing.rowFilter(table, query.getEdits())));
            case STATISTICS -> reply.setHead(table.row.getHead()).addAllColumns(Narrowing.shown(table));
            case LATEST_RENDERING -> {
                Rendering wanted = query.getLatestRendering();
                Rendering found = RenderingRows.latest(table, wanted.getName(), wanted.getSnapshotId());
                yield found == null ? reply : reply.setRendering(found);
            }
            case FIRST_ANSWER -> {
                CommitResult first =
                        RequestKeys.firstAnswer(table, query.getFirstAnswer().getKeysList());
                yield first == null ? reply.setLandingStage(table.row.getLandingStage()) : reply.setResult(first);
            }
            case KNOWN_EVENT_IDS ->
                EventIds.answer(table, query.getKnownEventIds().getDigestsList());
            case EVENT_IDS_FROM -> reply.setEventIds(EventIds.page(table, query.getEventIdsFrom()));
            case PIN -> reply.setPin(Leases.find(table, query.getPin()));
            case HOLD -> held(table, query.getHold());
            case ALLOW_WRITES_MS ->
                Sweeps.areWritesAllowed(table, query.getAllowWritesMs()) ? reply.setHead(table.row.getHead()) : reply;
            case UNKNOWN_PATHS ->
                reply.addAllObjects(
                        KnownObjects.unknownAmong(table, query.getUnknownPaths().getPathsList()));
            case OBJECTS ->
                reply.addAllObjects(KnownObjects.page(
                        table,
                        query.getObjects().getAfterPath(),
                        query.getObjects().getLimit()));
            case LANDING_OBJECTS -> reply.addAllObjects(StagedCommitRows.unwritten(table, query.getLandingObjects()));
            case HELD_SNAPSHOTS -> heldSnapshots(table, query.getHeldSnapshots());
            case COLUMN_NAMES -> reply.setColumnNames(columnNames(table));
            case ATTACHED -> reply.addAllPacks(AttachedRows.find(table, query.getAttached()));
            case ATTACHED_FROM -> reply.addAllPacks(AttachedRows.list(table, query.getAttachedFrom()));
            case TO_PACK -> AttachedRows.toPack(table);
            case SWEPT_BEFORE -> reply.setTimeMs(table.row.getSweptWallMs());
            default -> throw new IllegalArgumentException("unknown table query " + query.getQueryCase());
        };
    }

    /** Says enough of the table that a reader seldom needs a second query. */
    private EncodedFilePage files(TableView table, FileScan asked, boolean byId) {
        FileScan.Builder scan = asked.toBuilder();
        if (asked.hasPin()) {
            long pinned = Leases.find(table, asked.getPin()).getSnapshot().getId();
            scan.setSnapshotId(asked.hasSnapshotId() ? asked.getSnapshotId() : pinned);
        }
        EncodedFilePage page = listing.files(table, scan.build(), byId);
        Head head = table.row.getHead();
        boolean hasCurrentSchema = page.getSnapshotId() == head.getSnapshotId()
                || SnapshotHistory.snapshot(table, page.getSnapshotId()).getSchemaId() == head.getSchemaId();
        return hasCurrentSchema && table.has(Change.LISTING_IN_ONE_READ)
                ? page.toBuilder()
                        .setCurrentDefinition(head.getDefinitionVersion())
                        .build()
                : page;
    }

    private static ColumnNames columnNames(TableView table) {
        return Objects.requireNonNullElse(
                table.find(table.key(RowKind.COLUMN_NAMES), ColumnNames.parser()), ColumnNames.getDefaultInstance());
    }

    private static TableReply.Builder imports(TableView table, TableQuery.Page page) {
        return snapshots(PastImports.page(table, page.getFrom(), page.getLimit()).stream());
    }

    private static TableReply.Builder heldSnapshots(TableView table, TableQuery.Page page) {
        return snapshots(HeldSnapshots.below(table, page.getFrom(), page.getLimit()).stream());
    }

    private static TableReply.Builder snapshots(Stream<Snapshot> found) {
        return TableReply.newBuilder()
                .addAllSnapshots(found.map(MessageLite::toByteString).toList());
    }

    private static TableReply.Builder held(TableView table, HoldRequest hold) {
        TableReply.Builder reply = TableReply.newBuilder();
        if (Leases.isHeld(table, hold)) {
            reply.setDescription(describe(table));
        }
        if (hold.hasKnown()) {
            LoadDelta.add(table, hold, reply);
        }
        return reply;
    }

    private static List<DefinitionPart> parts(TableView table, TableQuery.Parts wanted) {
        return wanted.getIdsList().stream()
                .map(id -> DefinitionVersions.findPart(table, wanted.getKind(), id))
                .filter(Objects::nonNull)
                .toList();
    }
}
