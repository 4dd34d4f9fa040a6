package io.tallyhouse.cluster;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tallyhouse.cluster.wire.MapQuery;
import io.tallyhouse.cluster.wire.RootCommand;
import io.tallyhouse.cluster.wire.StoredMap;
import io.tallyhouse.cluster.wire.StoredNode;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.WritableRows;
import java.io.UncheckedIOException;

/** The root group's state machine. Every command can be repeated safely, and is answered with the resulting map. */
final class RootMachine implements StateMachine {
    private static final byte[] MAP_KEY = {'m'};

    @Override
    public ByteString apply(ByteString bytes, LogPosition position, WritableRows rows) {
        StoredMap before = read(rows);
        StoredMap after;
        try {
            RootCommand command = RootCommand.parseFrom(bytes);
            after = switch (command.getCommandCase()) {
                case FOUND -> before.getVersion() == 0 ? command.getFound() : before;
                case ANNOUNCE -> announce(before, command.getAnnounce());
                // Skipping a newer release's command would let the replicas drift apart.
                case COMMAND_NOT_SET -> throw new IllegalStateException("unknown root command");
            };
        } catch (InvalidProtocolBufferException damaged) {
            throw new UncheckedIOException(damaged);
        }
        if (!after.equals(before)) {
            rows.put(MAP_KEY.clone(), after.toByteArray());
        }
        return after.toByteString();
    }

    @Override
    public ByteString query(ByteString query, LogPosition position, Rows rows) {
        try {
            StoredMap map = read(rows);
            return map.getVersion() > MapQuery.parseFrom(query).getKnownVersion()
                    ? map.toByteString()
                    : ByteString.EMPTY;
        } catch (InvalidProtocolBufferException damaged) {
            throw new UncheckedIOException(damaged);
        }
    }

    /** The map after {@code announced} has told its addresses; the same map if that is no news. */
    static StoredMap announce(StoredMap map, StoredNode announced) {
        StoredMap.Builder changed = map.toBuilder();
        for (StoredNode.Builder node : changed.getNodesBuilderList()) {
            if (node.getId().equals(announced.getId())) {
                node.setPeerAddress(announced.getPeerAddress())
                        .setUrl(announced.getUrl())
                        .setS3Url(announced.getS3Url());
            }
        }
        return changed.build().equals(map)
                ? map
                : changed.setVersion(map.getVersion() + 1).build();
    }

    private static StoredMap read(Rows rows) {
        byte[] row = rows.get(MAP_KEY);
        return row == null ? StoredMap.getDefaultInstance() : StoredMaps.parse(ByteString.copyFrom(row));
    }
}
