package io.tallyhouse.membership.root;

import com.google.protobuf.ByteString;
import io.tallyhouse.membership.wire.KeptAnswer;
import io.tallyhouse.membership.wire.KeptAnswers;
import io.tallyhouse.membership.wire.KeyedChange;
import io.tallyhouse.membership.wire.MapQuery;
import io.tallyhouse.membership.wire.RootCommand;
import io.tallyhouse.membership.wire.StoredMap;
import io.tallyhouse.replication.IdFloor;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.WritableRows;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The root group's state machine: one map, changed by compare-and-swap. A command is answered with the resulting map. */
public final class RootMachine implements StateMachine {
    private static final byte[] MAP_KEY = {'m'};
    private static final byte[] FLOOR_KEY = {'f'};
    private static final byte[] ANSWERS_KEY = {'a'};
    private static final int KEPT_ANSWERS = 1_000;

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
            case KEYED -> applyKeyed(command.getKeyed(), map, rows);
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

    private static StoredMap applyKeyed(KeyedChange change, StoredMap map, WritableRows rows) {
        if (map.getAwaitsNewest()
                || map.getVersion() != change.getBasis()
                || answerFor(change.getAnswer().getKey(), rows).isPresent()) {
            return map;
        }
        List<KeptAnswer> earlier = answers(rows);
        rows.put(
                ANSWERS_KEY.clone(),
                KeptAnswers.newBuilder()
                        .addAllAnswers(earlier.subList(earlier.size() < KEPT_ANSWERS ? 0 : 1, earlier.size()))
                        .addAnswers(change.getAnswer())
                        .build()
                        .toByteArray());
        return change.hasReplace() ? change.getReplace() : map;
    }

    private static Optional<KeptAnswer> answerFor(String key, Rows rows) {
        return answers(rows).stream()
                .filter(answer -> answer.getKey().equals(key))
                .findAny();
    }

    private static List<KeptAnswer> answers(Rows rows) {
        byte[] row = rows.get(ANSWERS_KEY);
        return row == null
                ? List.of()
                : StoredMaps.parse(KeptAnswers.parser(), ByteString.copyFrom(row))
                        .getAnswersList();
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
        MapQuery asked = StoredMaps.parse(MapQuery.parser(), query);
        if (!asked.getRequestKey().isEmpty()) {
            return answerFor(asked.getRequestKey(), rows)
                    .map(KeptAnswer::toByteString)
                    .orElse(ByteString.EMPTY);
        }
        StoredMap map = read(rows);
        return map.getAwaitsNewest() || map.getVersion() != asked.getKnownVersion()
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
