package io.tallyhouse.simulation.cluster;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.WritableRows;
import io.tallyhouse.simulation.world.World;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/**
 * Checks one group against the contract of {@link Groups}. Each request carries a number, each reply the count of
 * commands applied, and the rows a hash of all those commands with their times and results.
 */
final class Agreement {
    private static final byte[] KEY = {(byte) 0xFE};
    private static final int STATE_BYTES = 3 * Long.BYTES;
    private static final ByteString PADDING = ByteString.copyFrom(new byte[150_000]);

    private final World world;
    private final int group;
    private final Map<Long, Long> hashes = new HashMap<>();
    private final Set<Long> applied = new HashSet<>();
    private final Set<Long> refused = new HashSet<>();
    private final boolean pads;
    private long lastRequest;
    private long highestAnswered;
    /** The wall time of the last rebuild. The rows of earlier histories are no longer checked. */
    private long history;

    private boolean givenUp;
    private boolean mayLose;
    private LogPosition lastPosition = new LogPosition(0, 0, 0);

    Agreement(World world, int group) {
        this.world = world;
        this.group = group;
        this.pads = world.chance().oneIn(8);
    }

    ByteString propose(ByteString command, Function<ByteString, ByteString> send) {
        long request = ++lastRequest;
        try {
            return answered(
                    highestAnswered + 1,
                    "an acknowledged command was lost",
                    send.apply(numbered(request, padded(command))));
        } catch (RequestException failed) {
            if (failed.failure() != Failure.UNKNOWN) {
                refused.add(request);
                requireNotBoth(request);
            }
            throw failed;
        }
    }

    ByteString query(ByteString query, Function<ByteString, ByteString> send) {
        return answered(highestAnswered, "a read was stale", send.apply(query));
    }

    /** An operator is about to rebuild the group, which must lose no acknowledged command unless {@code mayLose}. */
    void giveUp(boolean mayLose) {
        this.givenUp = true;
        this.mayLose = mayLose;
    }

    StateMachine watching(StateMachine machine) {
        return new StateMachine() {
            @Override
            public ByteString apply(ByteString command, LogPosition position, WritableRows rows) {
                ByteString reply = machine.apply(unpadded(command.substring(Long.BYTES)), position, rows);
                ByteBuffer state = state(rows);
                long count = state.getLong() + 1;
                long hash = state.getLong() * 31 + Objects.hash(number(command), position, reply);
                long ofHistory = state.getLong();
                store(rows, count, hash, ofHistory);
                if (ofHistory == history && !givenUp) {
                    if (hashes.putIfAbsent(count, hash) == null) {
                        firstApplied(number(command), position);
                    }
                    world.require(
                            hashes.get(count) == hash,
                            () -> "replicas of group %d disagree on command %d, in entry %d"
                                    .formatted(group, count, position.index()));
                }
                return numbered(count, reply);
            }

            @Override
            public boolean servesReaders(ByteString command) {
                return machine.servesReaders(unpadded(command.substring(Long.BYTES)));
            }

            @Override
            public void rebuilt(Duration gap, LogPosition position, WritableRows rows) {
                machine.rebuilt(gap, position, rows);
                ByteBuffer state = state(rows);
                long count = state.getLong();
                store(rows, count, state.getLong(), position.wallTimeMs());
                if (position.wallTimeMs() > history) {
                    beginHistory(count, position);
                }
            }

            @Override
            public ByteString query(ByteString query, LogPosition position, Rows rows) {
                return numbered(state(rows).getLong(), machine.query(query, position, rows));
            }
        };
    }

    private void beginHistory(long count, LogPosition position) {
        world.require(givenUp, () -> "group " + group + " was rebuilt unasked");
        world.require(mayLose || count >= highestAnswered, () -> "a rebuild did not take the best copy");
        history = position.wallTimeMs();
        givenUp = false;
        hashes.clear();
        highestAnswered = count;
        lastPosition = position;
    }

    private static void store(WritableRows rows, long count, long hash, long history) {
        rows.put(
                KEY,
                ByteBuffer.allocate(STATE_BYTES)
                        .putLong(count)
                        .putLong(hash)
                        .putLong(history)
                        .array());
    }

    /** Large commands push entries out of the leader's heap, which a short run would not do otherwise. */
    private ByteString padded(ByteString command) {
        return numbered(command.size(), pads && world.chance().oneIn(16) ? command.concat(PADDING) : command);
    }

    private static ByteString unpadded(ByteString padded) {
        return padded.substring(Long.BYTES, Long.BYTES + (int) number(padded));
    }

    private void firstApplied(long request, LogPosition position) {
        world.require(applied.add(request), () -> "a command was applied twice in group " + group);
        requireNotBoth(request);
        world.require(
                position.logTimeMs() >= lastPosition.logTimeMs() && position.wallTimeMs() >= lastPosition.wallTimeMs(),
                () -> "time went back in group " + group);
        lastPosition = position;
    }

    private void requireNotBoth(long request) {
        world.require(
                !refused.contains(request) || !applied.contains(request),
                () -> "a refused command was applied in group " + group);
    }

    private ByteString answered(long leastCount, String violation, ByteString reply) {
        long count = number(reply);
        world.require(
                count >= leastCount,
                () -> "%s: group %d answered at command %d, below %d".formatted(violation, group, count, leastCount));
        highestAnswered = Math.max(highestAnswered, count);
        return reply.substring(Long.BYTES);
    }

    private static ByteBuffer state(Rows rows) {
        return ByteBuffer.wrap(Objects.requireNonNullElse(rows.get(KEY), new byte[STATE_BYTES]));
    }

    private static ByteString numbered(long number, ByteString body) {
        return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES + body.size())
                .putLong(number)
                .put(body.toByteArray())
                .flip());
    }

    private static long number(ByteString numbered) {
        return numbered.asReadOnlyByteBuffer().getLong();
    }
}
