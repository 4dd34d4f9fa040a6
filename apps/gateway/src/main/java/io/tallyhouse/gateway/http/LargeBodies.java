package io.tallyhouse.gateway.http;

import io.tallyhouse.model.Failure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

/**
 * Leaves the bodies of a tenant's large commits unread while its earlier ones fill their part of its memory. So a burst of
 * them waits and is not refused, and the tenant's other requests always find room. Thread-safe.
 */
final class LargeBodies {
    /** Each keeps a connection, and what that has read ahead. */
    private static final int MOST_WAITING = 128;

    /** One body's claim. Give it to {@link #leave}, whether or not its turn has come. */
    static final class Place {
        final CompletableFuture<Void> turn = new CompletableFuture<>();
        private final int tenant;
        private final long bytes;

        private Place(int tenant, long bytes) {
            this.tenant = tenant;
            this.bytes = bytes;
        }
    }

    private static final class Line {
        final SequencedSet<Place> waiting = new LinkedHashSet<>();
        long bytesBegun;
    }

    private final Map<Integer, Line> lines = new HashMap<>();
    private final long roomBytes;

    /** @param roomBytes of each tenant's bodies at once */
    LargeBodies(long roomBytes) {
        this.roomBytes = roomBytes;
    }

    /** No body claims over half of the room, so one slow sender stops no other. */
    synchronized Place enter(int tenant, long bodyBytes) {
        Line line = lines.computeIfAbsent(tenant, _ -> new Line());
        if (line.waiting.size() >= MOST_WAITING) {
            throw Failure.UNAVAILABLE.because("too many of this tenant's large commits are waiting");
        }
        Place place = new Place(tenant, Math.clamp(bodyBytes, 1, roomBytes / 2));
        line.waiting.add(place);
        // Those before it found no room, so this can begin only the new one, for which nobody waits yet.
        begin(line).forEach(begun -> begun.turn.complete(null));
        return place;
    }

    /** Call it once. */
    void leave(Place place) {
        List<Place> begun;
        synchronized (this) {
            Line line = lines.computeIfAbsent(place.tenant, _ -> new Line());
            line.bytesBegun -= line.waiting.remove(place) ? 0 : place.bytes;
            begun = begin(line);
            if (line.bytesBegun == 0) {
                lines.remove(place.tenant);
            }
        }
        begun.forEach(next -> next.turn.complete(null));
    }

    private List<Place> begin(Line line) {
        List<Place> begun = new ArrayList<>();
        while (!line.waiting.isEmpty() && line.bytesBegun + line.waiting.getFirst().bytes <= roomBytes) {
            begun.add(line.waiting.removeFirst());
            line.bytesBegun += begun.getLast().bytes;
        }
        return begun;
    }
}
