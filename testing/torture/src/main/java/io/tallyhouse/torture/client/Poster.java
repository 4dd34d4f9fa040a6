package io.tallyhouse.torture.client;

import io.tallyhouse.bench.data.EventFile;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.iceberg.util.UUIDUtil;

/** Posts events, which the server batches into files and commits. */
final class Poster {
    private static final int MOST_EVENTS = 4;
    private static final int NEW_FIELDS = 300;

    private final Caller caller;
    private final TorturedTable table;
    private final TortureWriter writer;

    Poster(Caller caller, TorturedTable table) {
        this.caller = caller;
        this.table = table;
        this.writer = new TortureWriter(caller, table);
    }

    void post() {
        post(Map.of());
    }

    /** The schema then changes in the same commit, and nodes race to change it. */
    void postNewField() {
        post(Map.of("field_" + caller.random().nextInt(NEW_FIELDS), "text"));
    }

    /** The same bytes for every new table. */
    SentChange repeatable(UUID key) {
        return change("succession", key, Map.of(), table.newRow());
    }

    private void post(Map<String, Object> more) {
        int[] rows = IntStream.generate(table::newRow)
                .limit(1 + caller.random().nextInt(MOST_EVENTS))
                .toArray();
        caller.expectSuccess(
                writer.send(change("http", UUIDUtil.generateUuidV7(), more, rows)), "a post to " + table.id());
    }

    private SentChange change(String client, UUID key, Map<String, Object> more, int... rows) {
        List<Map<String, Object>> events = IntStream.of(rows)
                .mapToObj(row -> {
                    Map<String, Object> event = new HashMap<>(more);
                    event.put(EventFile.ID_COLUMN, row);
                    event.put(
                            EventFile.TIME_COLUMN,
                            Instant.EPOCH.plus(TorturedTable.timeOf(row)).toString());
                    return event;
                })
                .toList();
        return SentChange.post(caller, table, client, key, events, rows);
    }
}
