package io.tallyhouse.catalog.machine.split;

import io.tallyhouse.catalog.machine.rows.ShardLevel;
import io.tallyhouse.catalog.machine.rows.TableRows;
import io.tallyhouse.catalog.machine.rows.TryAgain;
import io.tallyhouse.catalog.protocol.Shares;
import io.tallyhouse.catalog.protocol.tables.Arrival;
import io.tallyhouse.catalog.protocol.tables.Departure;
import io.tallyhouse.catalog.protocol.tables.Detour;
import io.tallyhouse.catalog.protocol.tables.Share;
import io.tallyhouse.catalog.protocol.tables.ShareOrBuilder;
import io.tallyhouse.catalog.protocol.tables.SplitStep;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.catalog.protocol.tables.TableQuery;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.catalog.protocol.tables.Target;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;

/**
 * Stands before the tables of a shard for one request, and lets it reach only those that are the shard's. Behind it, no code
 * need know of splits: it sees its own tables under their family's number, and the time that their rows go by.
 */
public final class ShareGate {
    /** Whatever serves a request that the gate has let through. */
    public interface Server<Q, R extends Rows> {
        TableReply.Builder serve(Q request, LogPosition now, R rows);
    }

    private final Share share;
    private final LogPosition own;
    private final LogPosition now;

    public ShareGate(Share share, LogPosition position) {
        this.share = share;
        this.own = position;
        this.now = shifted(share, position);
    }

    public LogPosition now() {
        return now;
    }

    public TableReply.Builder apply(
            TableCommand command, WritableRows rows, Server<TableCommand, WritableRows> server) {
        SplitStep step = command.getSplit();
        if (!step.hasFollow() && !step.hasAdopt() && !command.hasBeginEra()) {
            requireChecked();
        }
        if (command.hasSplit()) {
            return TableReply.newBuilder().setShare(take(step, rows));
        } else if (isUntouched()) {
            return server.serve(command, now, rows);
        } else if (Shares.isForOneTable(command)) {
            requireOwned(command.getTarget());
            return serve(command, rows, server);
        } else if (command.hasSeveral()) {
            command.getSeveral().getCommandsList().stream()
                    .filter(Shares::isForOneTable)
                    .forEach(each -> requireOwned(each.getTarget()));
        } else if (share.hasArrival() && !command.hasBeginEra()) {
            return TableReply.newBuilder().setTold(true).setShare(share);
        }
        return serve(
                        command.toBuilder()
                                .setTarget(inFamily(command.getTarget()))
                                .build(),
                        rows,
                        server)
                .setShare(share);
    }

    public TableReply.Builder answer(TableQuery query, Rows rows, Server<TableQuery, Rows> server) {
        // A checkpoint can be told nothing, and is asked at the oldest level.
        if (Level.ofRules(query.getPolicy().getRules()).has(Change.SPLITS)) {
            requireChecked();
        }
        if (query.hasShare() || query.hasCopyAfter()) {
            return withPage(TableReply.newBuilder().setShare(share), query.getCopyAfter(), rows);
        } else if (isUntouched()) {
            return server.serve(query, now, rows);
        } else if (Shares.isForOneTable(query)) {
            requireOwned(query.getTarget());
            return server.serve(query, now, shown(rows));
        } else if (share.hasArrival()) {
            return TableReply.newBuilder().setShare(share);
        }
        TableReply.Builder reply = server.serve(
                query.toBuilder().setTarget(inFamily(query.getTarget())).build(), now, shown(rows));
        if (query.hasSurvey()) {
            reply.getSurveyBuilder().setHasLeftovers(Shares.canDiscard(share));
        }
        return reply.setShare(share);
    }

    static LogPosition shifted(ShareOrBuilder share, LogPosition own) {
        return share.hasOrigin()
                ? new LogPosition(
                        own.index() + share.getIndexShift(),
                        own.logTimeMs() + share.getLogTimeShiftMs(),
                        Math.max(own.wallTimeMs(), share.getLeastWallTimeMs()))
                : own;
    }

    private Share take(SplitStep step, WritableRows rows) {
        Share.Builder changed = share.toBuilder();
        ParentSteps parent = new ParentSteps(changed, now, rows);
        ChildSteps child = new ChildSteps(changed, own, rows);
        switch (step.getStepCase()) {
            case DEPART -> parent.begin(step.getDepart());

            case HAND_OVER -> parent.handOver(step.getHandOver());
            case ALLOW_CHANGES -> parent.allowChanges(step.getAllowChanges());
            case ADOPT ->
                child.adopt(step.getAdopt().getSplit(), step.getAdopt().getAttempt());
            case FILL -> child.fill(step.getFill());
            case SERVE -> child.serve(step.getServe());
            case DISCARD_ROWS -> Leftovers.discard(changed, step.getDiscardRows(), rows);
            case FOLLOW -> {
                SplitStep.Follow map = step.getFollow();
                if (map.hasOrigin()) {
                    child.follow(map.getOrigin());
                }
                if (!changed.hasArrival()) {
                    boolean isSinceRebuild = map.getFloor() != 0 && map.getFloor() == changed.getDoubtedFloor();
                    map.getGiftsList().forEach(gift -> parent.follow(gift, isSinceRebuild));
                    if (isSinceRebuild) {
                        parent.callOffCopying();
                        changed.clearDoubtedFloor();
                    }
                }
            }
            case STEP_NOT_SET -> throw new IllegalStateException("unknown step of a split");
        }
        ShardLevel.setShare(rows, changed);
        return changed.build();
    }

    private TableReply.Builder withPage(TableReply.Builder reply, Arrival child, Rows rows) {
        Departure departure = share.getDeparture();
        return share.hasDeparture() && departure.getAttempt() == child.getAttempt()
                ? reply.setCopied(CopyPage.read(rows, departure, child))
                : reply;
    }

    private TableReply.Builder serve(
            TableCommand command, WritableRows rows, Server<TableCommand, WritableRows> server) {
        Departure departure = share.getDeparture();
        if (share.hasDeparture() && !departure.hasHandover()) {
            if (command.hasLand() && ParentSteps.isAheadOfItsPace(departure, command.getTarget(), now, rows)) {
                throw TryAgain.afterPause();
            }
            ParentSteps.callOffIfNeglected(share, rows);
            return server.serve(
                    command,
                    now,
                    new WatchedRows(rows, rows, key -> ChangedKeys.note(rows, departure.getSplit(), key)));
        }
        return server.serve(command, now, share.hasDiscardFrom() ? new WatchedRows(shown(rows), rows, _ -> {}) : rows);
    }

    private Rows shown(Rows rows) {
        return share.hasDiscardFrom() ? new OwnedRows(share, rows) : rows;
    }

    /** A shard that has gone back in time may think that it has tables which another serves, and delete their files. */
    private void requireChecked() {
        if (share.getDoubtedFloor() != 0 && !share.hasArrival()) {
            throw detour(Detour.DOUBTED);
        }
    }

    private void requireOwned(Target table) {
        if (table.getShard() != Shares.family(share, table.getShard())) {
            throw TableRows.noSuchTable(table);
        } else if (!Shares.owns(share, Shares.hash(table))) {
            throw detour(share.hasArrival() ? Detour.NOT_YET : Detour.MOVED);
        }
    }

    private Target inFamily(Target wholeShard) {
        return wholeShard.toBuilder()
                .setShard(Shares.family(share, wholeShard.getShard()))
                .build();
    }

    private boolean isUntouched() {
        return !share.hasOrigin() && share.getGiftsCount() == 0 && !share.hasDeparture() && !share.hasDiscardFrom();
    }

    private TryAgain detour(Detour reason) {
        return TryAgain.afterDetour(reason, share);
    }
}
