package io.tallyhouse.gateway.routes;

import com.google.common.collect.Sets;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Which snapshot a request means: by id, by time, by tag, or with none of them the head. */
record SnapshotChoice(OptionalLong id, OptionalLong timestampMs, Optional<String> tag, Optional<String> tableUuid) {
    private static final int MAX_MOVES = 8;

    SnapshotChoice {
        if (Stream.of(id.isPresent(), timestampMs.isPresent(), tag.isPresent())
                        .filter(given -> given)
                        .count()
                > 1) {
            throw Failure.INVALID.because("give only one of snapshot-id, timestamp-ms and tag");
        }
    }

    static SnapshotChoice inQuery(Request request) {
        return new SnapshotChoice(
                request.queryNumber("snapshot-id"),
                request.queryNumber("timestamp-ms"),
                request.query("tag"),
                Optional.empty());
    }

    /** @param otherFields what else the body may hold; a misspelt choice must not turn into the head */
    static SnapshotChoice inBody(Fields body, String... otherFields) {
        body.allowing(Sets.union(Set.of("snapshot-id", "timestamp-ms", "tag", "table-uuid"), Set.of(otherFields)));
        return new SnapshotChoice(
                body.optionalCount("snapshot-id"),
                body.optionalCount("timestamp-ms"),
                body.optionalText("tag"),
                body.optionalText("table-uuid"));
    }

    /** A tag or the head can move between the two steps, and nobody asked for the snapshot that then expires. */
    static <I, T> T following(Supplier<I> resolve, Function<I, T> act) {
        I snapshot = resolve.get();
        for (int moves = 0; moves < MAX_MOVES; moves++) {
            try {
                return act.apply(snapshot);
            } catch (RequestException failure) {
                I present = failure.failure() == Failure.EXPIRED ? resolve.get() : snapshot;
                if (present.equals(snapshot)) {
                    throw failure;
                }
                snapshot = present;
            }
        }
        throw Failure.UNAVAILABLE.because("the snapshot that this names keeps changing, and the one before expires");
    }

    boolean isHead() {
        return id.isEmpty() && timestampMs.isEmpty() && tag.isEmpty();
    }

    /** Empty for the head, which only the shard can name at the moment that it acts. */
    OptionalLong resolve(Tables tables, TableRef table) {
        if (tableUuid.isPresent()
                && !tableUuid.get().equalsIgnoreCase(table.id().toString())) {
            throw Failure.NO_SUCH_TABLE.because("a table with this name and table-uuid does not exist");
        }
        if (timestampMs.isPresent()) {
            return OptionalLong.of(
                    tables.snapshotAt(table, timestampMs.getAsLong()).getId());
        }
        if (tag.isPresent()) {
            Long tagged = tables.describe(table).getDefinition().getTagsMap().get(tag.get());
            if (tagged == null) {
                throw Failure.NOT_FOUND.because("the table has no tag " + tag.get());
            }
            return OptionalLong.of(tagged);
        }
        return id;
    }
}
