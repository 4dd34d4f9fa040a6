package io.tallyhouse.bench.torture.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.bench.torture.history.Event;
import io.tallyhouse.bench.torture.history.Event.NameSeen;
import io.tallyhouse.bench.torture.history.Event.Named;
import io.tallyhouse.bench.torture.history.Span;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Takes table after table from a raced create, through a rename, to its drop, always under the same two names. */
final class Lifecycle {
    private static final String FIRST_NAME = "young";
    private static final String SECOND_NAME = "old";

    private final Caller caller;
    private final String tables;
    private List<Request> lastRound = List.of();
    private @Nullable String lastUuid;

    Lifecycle(Caller caller) {
        this.caller = caller;
        this.tables = Subject.tables(caller.tenant());
    }

    /** Every tenant has these names, so one tenant's table would show under another's. */
    void lookUp() {
        String name = caller.random().nextBoolean() ? FIRST_NAME : SECOND_NAME;
        boolean byListing = caller.random().nextInt(3) == 0;
        Reply reply = caller.get(byListing ? tables : tables + "/" + name + "/head");
        if (reply.status() == 404 && !byListing) {
            seen(reply, name, Event.ABSENT);
        } else if (caller.expectSuccess(reply, "a look-up")) {
            JsonNode json = reply.json();
            String listed = json.findValuesAsText("name").contains(name) ? Event.LISTED : Event.ABSENT;
            seen(reply, name, byListing ? listed : json.required("table-uuid").asText());
        }
    }

    void live() {
        String uuid = raceCreates();
        // These must get their first answers, and leave the new table alone.
        lastRound.forEach(request -> caller.expectSuccess(request.settle(caller), "a late resend of " + request));
        Subject table = Subject.named(caller.tenant(), FIRST_NAME);
        Change append =
                Change.append(caller, table, List.of(Patient.get(table::uploadRow), Patient.get(table::uploadRow)));
        append.settle(caller);
        restoreTheLastTable(table);
        lastUuid = uuid;
        try (Pinned pin = Pinned.head(caller, table)) {
            Request rename = Request.rename(caller, FIRST_NAME, SECOND_NAME);
            Span renamed = rename.mustSucceed(caller).span();
            named(renamed, FIRST_NAME, Event.ABSENT);
            named(renamed, SECOND_NAME, uuid);
            append.attempt(caller);
            Request drop = Request.drop(caller, SECOND_NAME);
            named(drop.mustSucceed(caller).span(), SECOND_NAME, Event.ABSENT);
            lastRound = List.of(rename, drop);
            caller.rest(1_500);
            append.attempt(caller);
            pin.read(Integer.MAX_VALUE);
        }
    }

    /** If this reached the table that has the name now, it would empty it. */
    private void restoreTheLastTable(Subject successor) {
        if (lastUuid != null) {
            Reply reply = new Request(
                            "POST", successor.route("/restore"), Map.of("table-uuid", lastUuid, "snapshot-id", 0))
                    .settle(caller);
            if (reply.status() != 404) {
                caller.history().unexpected("a restore of the dropped table " + lastUuid + " got " + reply);
            }
        }
    }

    private String raceCreates() {
        List<Reply> replies = Patient.together(
                caller, 2, (racer, _) -> Request.create(racer, FIRST_NAME).settle(racer));
        List<Reply> won = replies.stream().filter(Reply::isSuccess).toList();
        if (won.size() != 1) {
            throw new IllegalStateException("of two creates of a free name, one must win: " + replies);
        }
        String uuid = won.getFirst().json().requiredAt("/metadata/table-uuid").asText();
        named(won.getFirst().span(), FIRST_NAME, uuid);
        return uuid;
    }

    private void named(Span span, String name, String table) {
        caller.history().add(new Named(span, tables + "/" + name, table));
    }

    private void seen(Reply reply, String name, String table) {
        caller.history().add(new NameSeen(reply.span(), reply.node(), tables + "/" + name, table));
    }
}
