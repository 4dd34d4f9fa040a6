package io.tallyhouse.cluster;

import com.google.protobuf.ByteString;
import io.tallyhouse.cluster.wire.MapQuery;
import io.tallyhouse.cluster.wire.RootCommand;
import io.tallyhouse.cluster.wire.StoredMap;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.WritableRows;

/** The root group's state machine: one map, changed by compare-and-swap. A command is answered with the resulting map. */
final class RootMachine implements StateMachine {
    private static final byte[] MAP_KEY = {'m'};

    @Override
    public ByteString apply(ByteString bytes, LogPosition position, WritableRows rows) {
        RootCommand command = StoredMaps.parse(RootCommand.parser(), bytes);
        if (!command.hasReplace()) {
            // Skipping a newer release's command would let the replicas drift apart.
            throw new IllegalStateException("unknown root command");
        }
        if (command.getReplace().getVersion() == read(rows).getVersion() + 1) {
            rows.put(MAP_KEY.clone(), command.getReplace().toByteArray());
        }
        return read(rows).toByteString();
    }

    @Override
    public ByteString query(ByteString query, LogPosition position, Rows rows) {
        StoredMap map = read(rows);
        return map.getVersion() > StoredMaps.parse(MapQuery.parser(), query).getKnownVersion()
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
