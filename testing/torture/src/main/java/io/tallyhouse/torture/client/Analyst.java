package io.tallyhouse.torture.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.torture.history.HistoryEvent.Inserted;
import io.tallyhouse.torture.history.HistoryEvent.Passed;
import io.tallyhouse.torture.history.HistoryEvent.Selected;
import io.tallyhouse.torture.history.RowIds;
import io.tallyhouse.torture.history.Span;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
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
    private record Ended(Span span, String route, int status, String transaction) {}

    void select() {
        recordRows(selectIn(""));
    }

    /** Puts a new row in place of the table's only one, in a transaction that others race. One in five is rolled back. */
    void replaceTheRow() {
        Ended read = selectIn("new");
        int[] rows = recordRows(read);
        if (rows.length != 1) {
            return;
        }
        int row = table.newRow();
        Ended last = read;
        for (String edit : edits(rows[0], row)) {
            last = last.status() == 200 ? run(edit, last.transaction()) : last;
        }
        last = last.status() == 200 ? selectIn(last.transaction()) : last;
        int status = 409;
        if (last.status() == 200) {
            if (!Arrays.equals(rowsOf(last), new int[] {row})) {
                caller.history().unexpected("a transaction does not see just its own row: " + last);
            }
            boolean commits = caller.random().nextInt(5) > 0;
            last = run(commits ? "COMMIT" : "ROLLBACK", last.transaction());
            status = commits ? last.status() : status;
        }
        caller.history().add(new Passed(read.span().through(last.span()), table.id(), rows[0], row, status));
    }

    private List<String> edits(int from, int to) {
        String where = " WHERE %s = %d".formatted(EventFile.ID_COLUMN, from);
        return caller.random().nextBoolean()
                ? List.of("UPDATE %s SET %s = %d".formatted(name(), EventFile.ID_COLUMN, to) + where)
                : List.of("DELETE FROM " + name() + where, insertOf(to));
    }

    private Ended selectIn(String transaction) {
        return run(
                "SELECT string_agg(CAST(%s AS VARCHAR), ',') FROM %s".formatted(EventFile.ID_COLUMN, name()),
                transaction);
    }

    /** A query that failed has none. */
    private int[] recordRows(Ended query) {
        if (query.status() != 200) {
            return new int[0];
        }
        int[] rows = rowsOf(query);
        caller.history().add(new Selected(query.span(), table.id(), RowIds.of(IntStream.of(rows)), rows.length));
        return rows;
    }

    private int[] rowsOf(Ended query) {
        JsonNode page = caller.insist(() -> caller.get(query.route() + "/rows"))
                .orThrow("the rows of " + query)
                .json();
        return Splitter.on(',')
                .omitEmptyStrings()
                .splitToStream(page.requiredAt("/rows/0/0").asText(""))
                .mapToInt(Integer::parseInt)
                .toArray();
    }

    /** The rows fall in two partitions, so they need two files. */
    void insert() {
        int[] rows = IntStream.generate(table::newRow).limit(INSERTED_ROWS).toArray();
        Ended query = run(insertOf(rows), "");
        caller.history().add(new Inserted(query.span(), table.id(), RowIds.of(IntStream.of(rows)), query.status()));
    }

    private String insertOf(int... rows) {
        String values = IntStream.of(rows)
                .mapToObj(row -> "(TIMESTAMPTZ '%s', %d)".formatted(Instant.EPOCH.plus(TorturedTable.timeOf(row)), row))
                .collect(Collectors.joining(", "));
        return "INSERT INTO %s VALUES %s".formatted(name(), values);
    }

    /** @param transaction empty for none */
    private Ended run(String sql, String transaction) {
        Map<String, String> body =
                transaction.isEmpty() ? Map.of("sql", sql) : ImmutableMap.of("sql", sql, "transaction", transaction);
        String queries = TorturedTable.prefix(caller.tenant()) + "/queries";
        UUID key = UUIDUtil.generateUuidV7();
        AttemptReply first =
                caller.insist(() -> caller.send("POST", queries, body, key)).orThrow(sql);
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
        boolean lostARace = status == 409 && !transaction.isEmpty();
        if (status != 200 && status != 429 && status != 500 && !lostARace) {
            caller.history().unexpected("a sound query failed: " + query);
        }
        return new Ended(
                first.span().through(last.span()),
                route,
                status,
                query.at("/result/transaction").asText());
    }

    private String name() {
        return table.handle().name().toString();
    }
}
