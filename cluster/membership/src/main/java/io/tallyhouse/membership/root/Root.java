package io.tallyhouse.membership.root;

import com.google.protobuf.ByteString;
import io.tallyhouse.membership.Gossip;
import io.tallyhouse.membership.wire.MapQuery;
import io.tallyhouse.membership.wire.RootCommand;
import io.tallyhouse.membership.wire.StoredMap;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.replication.Groups;
import java.util.function.UnaryOperator;

/** Reads and changes the map in the root group, from any node. Calls block. */
public record Root(Groups groups, MapKeeper keeper, Gossip gossip) {
    private static final int MAX_RACES = 20;

    /** At least as new as every change that was acknowledged before the call. */
    public Topology latest() {
        MapQuery query = MapQuery.newBuilder()
                .setKnownVersion(keeper.topology().version())
                .build();
        ByteString news = Futures.await(groups.query(Groups.ROOT, query.toByteString()));
        StoredMap found = StoredMaps.parse(StoredMap.parser(), news);
        if (found.getAwaitsNewest()) {
            gossip.fetchNewest();
            propose(RootCommand.newBuilder().setNewest(StoredMaps.toStored(keeper.topology())));
        } else if (found.getVersion() < query.getKnownVersion()
                && !found.getClusterId().isEmpty()) {
            // The root's disks are from a backup. The nodes follow the later map already, and no edit of it would land.
            propose(RootCommand.newBuilder().setLost(StoredMaps.toStored(keeper.topology())));
        } else {
            keeper.adopt(news);
        }
        return keeper.topology();
    }

    /** Applies {@code edit} to the latest map, and again if another change came between. */
    public void change(UnaryOperator<Topology> edit) {
        for (int race = 0; race < MAX_RACES; race++) {
            Topology before = latest();
            Topology edited = edit.apply(before);
            if (edited.equals(before) || replace(edited)) {
                return;
            }
        }
        throw Failure.UNAVAILABLE.because("other changes to the cluster kept overtaking this one");
    }

    /** False if the version that was edited is no longer the latest. */
    public boolean replace(Topology edited) {
        Topology next = edited.asNextVersion();
        return propose(RootCommand.newBuilder().setReplace(StoredMaps.toStored(next)))
                .equals(next);
    }

    private Topology propose(RootCommand.Builder command) {
        ByteString result =
                Futures.await(groups.propose(Groups.ROOT, command.build().toByteString()));
        gossip.spread(result);
        keeper.adopt(result);
        return StoredMaps.parse(result);
    }
}
