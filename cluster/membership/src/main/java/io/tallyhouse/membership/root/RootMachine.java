package io.tallyhouse.membership.root;

import com.google.protobuf.ByteString;
import io.tallyhouse.membership.wire.MapQuery;
import io.tallyhouse.membership.wire.RootCommand;
import io.tallyhouse.membership.wire.StoredMap;
import io.tallyhouse.replication.IdFloor;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.WritableRows;
import java.time.Duration;

/** The root group's state machine: one map, changed by compare-and-swap. A command is answered with the resulting map. */
public final class RootMachine implements StateMachine {
    private static final byte[] MAP_KEY = {'m'};
    private static final byte[] FLOOR_KEY = {'f'};

    @Override
    public ByteString apply(ByteString bytes, LogPosition position, WritableRows rows) {
        RootCommand command = StoredMaps.parse(RootCommand.parser(), bytes);
        StoredMap map = read(rows);
        StoredMap next = switch (command.getCommandCase()) {
            case REPLACE ->
                !map.getAwaitsNewest() && command.getReplace().getVersion() == map.getVersion() + 1
                        ? command.getReplace()
                        : map;
            case NEWEST -> map.getAwaitsNewest() ? resumed(map, command.getNewest(), rows) : map;
            case LOST -> isLaterMapOfTheCluster(command.getLost(), map) ? resumed(map, command.getLost(), rows) : map;
            // Skipping a newer release's command would let the replicas drift apart.
            case COMMAND_NOT_SET -> throw new IllegalStateException("unknown root command");
        };
        rows.put(MAP_KEY.clone(), next.toByteArray());
        return next.toByteString();
    }

    /** Nodes may hold a later map than the rebuilt rows, and have moved data by it, so theirs must not be overruled. */
    @Override
    public void rebuilt(Duration gap, LogPosition position, WritableRows rows) {
        rows.put(
                FLOOR_KEY.clone(),
                IdFloor.of(rows.get(FLOOR_KEY)).raised(gap, position).toBytes());
        rows.put(
                MAP_KEY.clone(),
                read(rows).toBuilder().setAwaitsNewest(true).build().toByteArray());
    }

    private static boolean isLaterMapOfTheCluster(StoredMap offered, StoredMap own) {
        return !own.getAwaitsNewest()
                && offered.getVersion() > own.getVersion()
                && !own.getClusterId().isEmpty()
                && offered.getClusterId().equals(own.getClusterId());
    }

    /** Its version also passes any that only a silent node holds. */
    private static StoredMap resumed(StoredMap own, StoredMap offered, Rows rows) {
        StoredMap newest = offered.getVersion() > own.getVersion() ? offered : own;
        return newest.toBuilder()
                .clearAwaitsNewest()
                .setVersion(IdFloor.of(rows.get(FLOOR_KEY)).next(newest.getVersion()))
                .build();
    }

    @Override
    public ByteString query(ByteString query, LogPosition position, Rows rows) {
        StoredMap map = read(rows);
        return map.getAwaitsNewest()
                        || map.getVersion()
                                != StoredMaps.parse(MapQuery.parser(), query).getKnownVersion()
                ? map.toByteString()
                : ByteString.EMPTY;
    }

    private static StoredMap read(Rows rows) {
        byte[] row = rows.get(MAP_KEY);
        return row == null
                ? StoredMap.getDefaultInstance()
                : StoredMaps.parse(StoredMap.parser(), ByteString.copyFrom(row));
    }
}
