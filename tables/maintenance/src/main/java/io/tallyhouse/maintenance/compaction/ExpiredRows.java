package io.tallyhouse.maintenance.compaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tallyhouse.data.decoder.RowFile;
import io.tallyhouse.data.deletes.DeleteIndex;
import io.tallyhouse.data.pruning.Filter;
import io.tallyhouse.maintenance.Pages;
import io.tallyhouse.maintenance.WorkerClocks;
import io.tallyhouse.maintenance.compaction.PartitionCompaction.Outcome;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.RowExpiry;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableLayout;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.roaringbitmap.RoaringBitmap;

/**
 * Removes the rows that a table's {@link RowExpiry} has ended. A file whose proved statistics show that it has no others is removed
 * unread. Any other gets position deletes, which compaction applies as it does everyone's.
 */
final class ExpiredRows {
    /** The day changes without any commit to say so, and late events may be old already. */
    static final Duration BETWEEN_LOOKS = Duration.ofHours(1);

    private static final int FILES_PER_COMMIT = 500;
    private static final int REMEMBERED_TABLES = 100_000;

    /** That of a listing. A file that came out of turn would only wait for the next look. */
    private static final Comparator<FileEntry> ORDER = Comparator.comparingInt(FileEntry::getSpecId)
            .thenComparing(FileEntry::getPartition, ByteString.unsignedLexicographicalComparator())
            .thenComparingLong(FileEntry::getAddedSnapshot)
            .thenComparingInt(FileEntry::getOrdinal);

    private record Look(long definitionVersion, Instant next) {}

    /** How far an unfinished look has come, by the rule that it went by. */
    private record Progress(long definitionVersion, LocalDate firstDay, FileEntry lastDone) {}

    private final Rejects unreadable;
    private final Cache<TableId, Progress> progress =
            Caffeine.newBuilder().maximumSize(REMEMBERED_TABLES).build();
    private final InstantSource clock;
    private final InstantSource sureClock;
    private final Cache<TableId, Look> looks =
            Caffeine.newBuilder().maximumSize(REMEMBERED_TABLES).build();

    ExpiredRows(WorkerClocks clocks, Rejects unreadable) {
        this.unreadable = unreadable;
        this.clock = clocks.running();
        this.sureClock = clocks.sure();
    }

    /** Not those of merges, since a file that cannot be copied mostly has a time that can be read. */
    Rejects unreadable() {
        return unreadable;
    }

    static boolean mayBeIn(TableLayout layout) {
        return layout.definition().containsProperties(RowExpiry.COLUMN);
    }

    boolean isLookDue(TableId table, long definitionVersion) {
        Look last = looks.getIfPresent(table);
        return last == null
                || last.definitionVersion() != definitionVersion
                || !clock.instant().isBefore(last.next());
    }

    /** Makes one commit at most. */
    Outcome remove(Job job, Duration turn) {
        Definition definition = job.layout().definition();
        Outcome outcome = RowExpiry.of(
                        definition.getPropertiesMap(), job.layout().schema())
                .map(rule -> new Removal(job, rule, rule.firstDayKept(sureClock.instant())).run(turn))
                .orElse(Outcome.SETTLED);
        if (outcome == Outcome.SETTLED) {
            progress.invalidate(job.table());
            looks.put(
                    job.table(),
                    new Look(definition.getVersion(), clock.instant().plus(BETWEEN_LOOKS)));
        }
        return outcome;
    }

    private final class Removal {
        private final Job job;
        private final Types.NestedField column;
        private final LocalDate firstDay;
        private final long leastKept;
        private final List<FileEntry> removed = new ArrayList<>();
        private final List<FileEntry> added = new ArrayList<>();

        Removal(Job job, RowExpiry rule, LocalDate firstDay) {
            this.job = job;
            this.column = rule.column();
            this.firstDay = firstDay;
            this.leastKept = rule.leastKept(firstDay);
        }

        Outcome run(Duration turn) {
            Schema schema = job.layout().schema();
            Predicate<FileEntry> mayKeepARow = Filter.of(
                            schema,
                            Expressions.or(
                                    Expressions.greaterThanOrEqual(column.name(), leastKept),
                                    Expressions.isNull(column.name())))
                    .files();
            FileScan.Builder scan = FileScan.newBuilder()
                    .setSnapshotId(job.snapshotId())
                    .setFilterSchemaId(schema.schemaId())
                    .setFilterJson(Filter.of(schema, Expressions.lessThan(column.name(), leastKept))
                            .toJson());
            DeleteIndex<FileEntry> deletes = new DeleteIndex<>(entry -> entry);
            long version = job.layout().definition().getVersion();
            Optional<FileEntry> doneBefore = Optional.ofNullable(progress.getIfPresent(job.table()))
                    .filter(known -> known.definitionVersion() == version
                            && known.firstDay().equals(firstDay))
                    .map(Progress::lastDone);
            Instant turnEnds = Instant.MAX;
            FileEntry lastDone = null;
            for (FileEntry file : Pages.files(job.catalog().tables(), job.table(), scan)) {
                job.keepAlive();
                if (file.getKind() != FileKind.DATA) {
                    deletes.add(file.toBuilder().clearColumns().build());
                    continue;
                }
                if (lastDone == null) {
                    if (doneBefore
                            .filter(done -> ORDER.compare(file, done) <= 0)
                            .isPresent()) {
                        continue;
                    }
                    turnEnds = clock.instant().plus(turn);
                } else if (removed.size() + added.size() == FILES_PER_COMMIT
                        || clock.instant().isAfter(turnEnds)) {
                    if (!commit()) {
                        return Outcome.OVERTAKEN;
                    }
                    progress.put(
                            job.table(),
                            new Progress(
                                    version,
                                    firstDay,
                                    lastDone.toBuilder().clearColumns().build()));
                    return Outcome.UNFINISHED;
                }
                if (file.getStatisticsProved() && !mayKeepARow.test(file)) {
                    removed.add(file);
                } else if (!job.isUnreadable(file)) {
                    readAndRemove(file, deletes.applyingTo(file));
                }
                lastDone = file;
            }
            return commit() ? Outcome.SETTLED : Outcome.OVERTAKEN;
        }

        private void readAndRemove(FileEntry file, List<FileEntry> deletes) {
            RoaringBitmap expired = new RoaringBitmap();
            RowFile rows = job.open(List.of(file)).iterator().next();
            boolean isRead = job.tryReading(() -> rows.forEachRow(new Schema(column), (row, position) -> {
                if (row.get(0, Object.class) instanceof Number time && time.longValue() < leastKept) {
                    expired.add(position);
                }
            }));
            if (!isRead || expired.isEmpty()) {
                return;
            }
            if (expired.getLongCardinality() == file.getRecordCount()) {
                removed.add(file);
                return;
            }
            expired.andNot(FileMerge.deletedRows(job, List.of(file), deletes).in(file));
            if (!expired.isEmpty()) {
                added.add(NewFile.positionDeletes(job, file, expired));
            }
        }

        /** It lands only under the rule that it was made by. */
        private boolean commit() {
            return (removed.isEmpty() && added.isEmpty())
                    || Replacement.send(
                            job,
                            Commit.newBuilder()
                                    .setReadSnapshotId(job.snapshotId())
                                    .setDefinitionVersion(
                                            job.layout().definition().getVersion())
                                    .addKeys(RequestKey.newBuilder()
                                            .setKey("expiry-"
                                                    + job.context().uuids().get()))
                                    .addAllKnownUploads(job.uploadsAmong(added))
                                    .addSnapshots(SnapshotDraft.newBuilder()
                                            .setOperation(Operation.DELETE)
                                            .putSummary(RowExpiry.BEFORE, firstDay.toString())
                                            .addAllAdd(added)
                                            .addAllRemove(Lists.transform(removed, FileEntry::getPath)))
                                    .build());
        }
    }
}
