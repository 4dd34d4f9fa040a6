package io.tallyhouse.torture.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.torture.history.HistoryEvent.Inserted;
import io.tallyhouse.torture.history.HistoryEvent.Selected;
import io.tallyhouse.torture.history.RowIds;
import io.tallyhouse.torture.history.Span;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.util.UUIDUtil;

/** Runs SQL. Each statement is submitted until it is taken, and followed to its end through any node. */
record Analyst(Caller caller, TorturedTable table) {
    private static final Duration PATIENCE = Duration.ofMinutes(6);
    private static final int INSERTED_ROWS = 4;

    /** @param status 200, or that of its error */
    private record Ended(Span span, String route, int status) {}

    void select() {
        Ended query = run("SELECT string_agg(CAST(%s AS VARCHAR), ',') FROM %s".formatted(EventFile.ID_COLUMN, name()));
        if (query.status() == 200) {
            JsonNode page = caller.insist(() -> caller.get(query.route() + "/rows"))
                    .orThrow("the rows of " + query)
                    .json();
            int[] rows = Splitter.on(',')
                    .omitEmptyStrings()
                    .splitToStream(page.requiredAt("/rows/0/0").asText(""))
                    .mapToInt(Integer::parseInt)
                    .toArray();
            caller.history().add(new Selected(query.span(), table.id(), RowIds.of(IntStream.of(rows)), rows.length));
        }
    }

    /** The rows fall in two partitions, so they need two files. */
    void insert() {
        int[] rows = IntStream.generate(table::newRow).limit(INSERTED_ROWS).toArray();
        String values = IntStream.of(rows)
                .mapToObj(row -> "(TIMESTAMPTZ '%s', %d)".formatted(Instant.EPOCH.plus(TorturedTable.timeOf(row)), row))
                .collect(Collectors.joining(", "));
        Ended query = run("INSERT INTO %s VALUES %s".formatted(name(), values));
        caller.history().add(new Inserted(query.span(), table.id(), RowIds.of(IntStream.of(rows)), query.status()));
    }

    private Ended run(String sql) {
        String queries = TorturedTable.prefix(caller.tenant()) + "/queries";
        UUID key = UUIDUtil.generateUuidV7();
        AttemptReply first = caller.insist(() -> caller.send("POST", queries, Map.of("sql", sql), key))
                .orThrow(sql);
        String route = queries + "/" + first.json().required("query-id").asText();
        long latestUs = first.span().endUs() + TimeUnit.MICROSECONDS.convert(PATIENCE);
        AttemptReply last = first;
        while (!last.json().has("ended-at-ms")) {
            if (last.span().endUs() > latestUs) {
                throw new IllegalStateException("a query never ended: " + last.json());
            }
            last = caller.insist(() -> caller.get(route + "?wait-ms=1000")).orThrow(route);
        }
        JsonNode query = last.json();
        int status = query.has("result") ? 200 : query.at("/error/code").asInt();
        if (status != 200 && status != 429 && status != 500) {
            caller.history().unexpected("a sound query failed: " + query);
        }
        return new Ended(first.span().through(last.span()), route, status);
    }

    private String name() {
        return table.handle().name().toString();
    }
}
