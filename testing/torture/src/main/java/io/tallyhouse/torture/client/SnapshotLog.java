package io.tallyhouse.torture.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.torture.history.HistoryEvent.Listed;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The snapshots that a table has had. Each of its few writers updates this between two of its own commits, so every
 * snapshot is listed before 20 others have made it expire.
 */
final class SnapshotLog {
    /** The property by which an engine recognizes its snapshot. */
    static final String KEY = "torture-key";

    private final Map<Long, String> operations = new ConcurrentHashMap<>();
    private final Map<String, Long> idsByKey = new ConcurrentHashMap<>();

    void update(Caller caller, TorturedTable table) {
        String route = table.route("/snapshots?pageSize=1000");
        AttemptReply reply = caller.insist(() -> caller.get(route)).orThrow(route);
        for (JsonNode snapshot : reply.json().required("snapshots")) {
            long id = snapshot.required("snapshot-id").asLong();
            String operation = snapshot.required("operation").asText();
            if (!operation.equals(operations.put(id, operation))) {
                caller.history().add(new Listed(reply.span(), table.id(), id, operation));
            }
            JsonNode key = snapshot.required("summary").get(KEY);
            if (key != null) {
                idsByKey.put(key.asText(), id);
            }
        }
    }

    Optional<Long> idOf(String key) {
        return Optional.ofNullable(idsByKey.get(key));
    }
}
