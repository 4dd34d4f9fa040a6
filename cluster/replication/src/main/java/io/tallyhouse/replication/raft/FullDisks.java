package io.tallyhouse.replication.raft;

import com.google.common.collect.Comparators;
import io.microraft.RaftEndpoint;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.replication.platform.Platform;
import io.tallyhouse.replication.wire.Envelope;
import io.tallyhouse.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** How full the nodes' disks are, this one's included. A full node says so again and again. Thread-safe. */
public final class FullDisks {
    private static final Duration BELIEVED = Duration.ofSeconds(1);

    /** What a disk still takes, least first. Any but the last counts as full. */
    public enum Room {
        NONE,
        FOR_READERS,
        FOR_ALL
    }

    private record News(Room room, long heardNanos) {}

    private final Transport transport;
    private final Platform platform;
    private final Map<String, News> full = new ConcurrentHashMap<>();
    private volatile Room own = Room.FOR_ALL;

    public FullDisks(Transport transport, Platform platform) {
        this.transport = transport;
        this.platform = platform;
    }

    public boolean ownIsFull() {
        return own != Room.FOR_ALL;
    }

    public void setOwn(Room room) {
        own = room;
    }

    /** What a node that is full tells its peers. */
    public Envelope news() {
        return Envelope.newBuilder()
                .setDiskFull(true)
                .setRoomForReaders(own == Room.FOR_READERS && transport.has(Change.ROOM_FOR_READERS))
                .build();
    }

    public void heardFrom(String node, Envelope news) {
        full.put(node, new News(news.getRoomForReaders() ? Room.FOR_READERS : Room.NONE, platform.nanoTime()));
    }

    public void forgetOldNews() {
        full.values().removeIf(news -> platform.nanoTime() - news.heardNanos() > BELIEVED.toNanos());
    }

    Room own() {
        return own;
    }

    Room of(String node) {
        if (node.equals(transport.self())) {
            return own;
        }
        News news = full.get(node);
        return news == null ? Room.FOR_ALL : news.room();
    }

    /** The room that a majority of these voters have. If too few answer for that, the least of any. */
    Room ofMajority(Collection<RaftEndpoint> voters, Predicate<RaftEndpoint> answers) {
        if (!ownIsFull() && full.isEmpty()) {
            return Room.FOR_ALL;
        }
        List<Room> present = new ArrayList<>();
        Room least = Room.FOR_ALL;
        for (RaftEndpoint voter : voters) {
            String node = RaftModels.member(voter).getNode();
            Room room = of(node);
            least = Comparators.min(least, room);
            if (node.equals(transport.self()) || answers.test(voter)) {
                present.add(room);
            }
        }
        present.sort(Comparator.reverseOrder());
        return present.size() > voters.size() / 2 ? present.get(voters.size() / 2) : least;
    }
}
