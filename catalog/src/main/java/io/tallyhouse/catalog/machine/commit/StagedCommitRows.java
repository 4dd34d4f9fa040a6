package io.tallyhouse.catalog.machine.commit;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.retention.TableTimers;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.PageBudget;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.ScannedRow;
import io.tallyhouse.catalog.machine.rows.StepBudget;
import io.tallyhouse.catalog.machine.rows.TryAgain;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.RefusalCodec;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.tables.CommitSums;
import io.tallyhouse.catalog.protocol.tables.FileChanges;
import io.tallyhouse.catalog.protocol.tables.ObjectWrite;
import io.tallyhouse.catalog.protocol.tables.StageRow;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.catalog.protocol.tables.TableQuery;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.replication.Rows;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lands a commit that is too large for one command. Its parts are stored first, where they mean nothing. Then the
 * table is reserved for it, and each further command checks or writes one part, so the shard's other tables never wait
 * long. Anyone may send those commands, and once the checks have passed the commit cannot fail.
 */
public final class StagedCommitRows {
    private static final long LIFETIME_MS = Duration.ofMinutes(10).toMillis();
    private static final long TAKEOVER_MS = Duration.ofSeconds(2).toMillis();

    private StagedCommitRows() {}

    public static void addPart(TableEdit table, TableCommand.StagePart part) {
        table.requireNotDropped();
        Key key = partsKey(table, part.getStage()).addInt(part.getIndex());
        StageRow stage = find(table, part.getStage());
        if (stage == null) {
            stage = StageRow.getDefaultInstance();
            endAt(table, part.getStage(), table.now.logTimeMs() + LIFETIME_MS);
        }
        if (isOpen(stage) && table.get(key) == null) {
            table.put(key, part.getChanges().toByteArray());
            StageRow.Builder next = stage.toBuilder().setPartsReceived(stage.getPartsReceived() + 1);
            if (table.follows(CommandRules.RELEASE_0_5)) {
                next.setKeptUntilMs(table.now.logTimeMs() + LIFETIME_MS);
            }
            table.put(key(table, part.getStage()), next.build());
        }
    }

    public static TableReply.Builder begin(TableEdit table, TableCommand.Land land) {
        StageRow stage = find(table, land.getStage());
        if (stage == null || !isOpen(stage) || stage.getPartsReceived() != land.getParts()) {
            throw Failure.UNAVAILABLE.because("the commit's staged files have expired");
        }
        CommitSums sums = CommitApplier.begin(table, land.getHeader());
        table.put(
                key(table, land.getStage()),
                stage.toBuilder().setHeader(land.getHeader()).setSums(sums).build());
        table.row.setLandingStage(land.getStage());
        table.tidyBy(table.now.logTimeMs() + TAKEOVER_MS);
        return advance(table, land.getStage());
    }

    /** Takes one step, and replies with the outcome or with the stage's id to say that there is more to do. */
    public static TableReply.Builder advance(TableEdit table, long stageId) {
        StageRow stored = find(table, stageId);
        if (stored == null) {
            throw Failure.UNKNOWN.because("the outcome of the staged commit is no longer known");
        }
        StageRow.Builder stage = stored.toBuilder();
        if (table.row.getLandingStage() == stageId) {
            step(table, stageId, stage);
            if (stage.getOutcomeCase() != StageRow.OutcomeCase.OUTCOME_NOT_SET) {
                stage.clearHeader().clearSums();
                table.row.clearLandingStage();
                table.tidySoon();
            }
            table.put(key(table, stageId), stage.build());
        }
        TableReply.Builder reply = TableReply.newBuilder();
        return switch (stage.getOutcomeCase()) {
            case RESULT -> reply.setResult(stage.getResult());
            case REFUSAL -> reply.setRefusal(stage.getRefusal());
            case RECHECK_AT_INDEX -> reply.setRecheckAtIndex(stage.getRecheckAtIndex());
            case BUFFER_FULL -> reply.setBufferFull(true);
            case OUTCOME_NOT_SET -> reply.setLandingStage(stageId);
        };
    }

    /** The uploads in the parts that the landing commit has yet to write, in the order of their paths' bytes. */
    public static List<ObjectWrite> unwritten(TableView table, TableQuery.Page page) {
        Comparator<ByteString> order = ByteString.unsignedLexicographicalComparator();
        try (Rows.Cursor parts = table.scan(partsKey(table, table.row.getLandingStage()))) {
            // One part at a time, since a removal of partitions may have any number.
            return Stream.iterate(parts, Rows.Cursor::valid, StagedCommitRows::advanced)
                    .flatMap(part ->
                            StoredMessages.parse(FileChanges.parser(), part.value()).getAdditionsList().stream())
                    .filter(addition -> !addition.hasAttached() && !addition.getRevived())
                    .map(addition -> ObjectWrite.newBuilder()
                            .setPathBytes(addition.getFile().getPathBytes())
                            .setWriteId(addition.getFile().getWriteId())
                            .build())
                    .filter(object -> order.compare(object.getPathBytes(), page.getAfterPathBytes()) > 0)
                    .collect(Comparators.least(
                            PageBudget.cap(page.getLimit()), Comparator.comparing(ObjectWrite::getPathBytes, order)));
        }
    }

    private static Rows.Cursor advanced(Rows.Cursor cursor) {
        cursor.next();
        return cursor;
    }

    /** The stage's row goes first, so that one with parts missing can never begin. */
    public static void discard(TableEdit table, long stageId, StepBudget budget) {
        StageRow stage = find(table, stageId);
        if (stage != null && stage.getKeptUntilMs() > table.now.logTimeMs()) {
            endAt(table, stageId, stage.getKeptUntilMs());
            return;
        }
        table.delete(key(table, stageId));
        List<ScannedRow> parts = table.take(partsKey(table, stageId), 4);
        parts.forEach(table::delete);
        budget.spend(parts.size() * StepBudget.FILE);
        if (!parts.isEmpty()) {
            endAt(table, stageId, table.now.logTimeMs() - 1);
        }
    }

    private static void step(TableEdit table, long stageId, StageRow.Builder stage) {
        CommitApplier landing = CommitApplier.resume(table, stage.getHeader(), stage.getSums());
        int parts = stage.getPartsReceived();
        if (stage.getPartsChecked() < parts) {
            check(landing, part(table, stageId, stage.getPartsChecked()), stage);
            return;
        }
        landing.write(part(table, stageId, stage.getPartsWritten()));
        table.delete(partsKey(table, stageId).addInt(stage.getPartsWritten()));
        stage.setPartsWritten(stage.getPartsWritten() + 1);
        if (stage.getPartsWritten() == parts) {
            stage.setResult(landing.publish());
        }
    }

    private static void check(CommitApplier landing, FileChanges part, StageRow.Builder stage) {
        try {
            landing.check(part);
            stage.setPartsChecked(stage.getPartsChecked() + 1).setSums(landing.sums());
            if (stage.getPartsChecked() == stage.getPartsReceived()) {
                landing.checkSums();
            }
        } catch (RequestException refused) {
            stage.setRefusal(RefusalCodec.of(refused));
        } catch (TryAgain again) {
            if (again.reply().getBufferFull()) {
                stage.setBufferFull(true);
            } else {
                stage.setRecheckAtIndex(again.reply().getRecheckAtIndex());
            }
        }
    }

    private static boolean isOpen(StageRow stage) {
        return !stage.hasHeader() && stage.getOutcomeCase() == StageRow.OutcomeCase.OUTCOME_NOT_SET;
    }

    private static void endAt(TableEdit table, long stageId, long timeMs) {
        TableTimers.set(table, timeMs, TableTimers.Action.END_STAGE, Longs.toByteArray(stageId));
    }

    private static @Nullable StageRow find(TableView table, long stageId) {
        return table.find(key(table, stageId), StageRow.parser());
    }

    private static FileChanges part(TableView table, long stageId, int index) {
        return table.require(partsKey(table, stageId).addInt(index), FileChanges.parser());
    }

    private static Key key(TableView table, long stageId) {
        return table.key(RowKind.STAGE).addLong(stageId);
    }

    private static Key partsKey(TableView table, long stageId) {
        return table.key(RowKind.STAGE_PART).addLong(stageId);
    }
}
