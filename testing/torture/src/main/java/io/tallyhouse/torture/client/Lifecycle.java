package io.tallyhouse.torture.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.torture.history.HistoryEvent;
import io.tallyhouse.torture.history.HistoryEvent.NameSeen;
import io.tallyhouse.torture.history.HistoryEvent.Named;
import io.tallyhouse.torture.history.Span;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Takes table after table from a raced create, through a rename, to its drop, always under the same two names. */
final class Lifecycle {
    private static final String FIRST_NAME = "young";
    private static final String SECOND_NAME = "old";

    private final Caller caller;
    private final String tables;
    private List<KeyedRequest> lastRound = List.of();
    private @Nullable String lastUuid;

    Lifecycle(Caller caller) {
        this.caller = caller;
        this.tables = TorturedTable.tables(caller.tenant());
    }

    /** Every tenant has these names, so one tenant's table would show under another's. */
    void lookUp() {
        String name = caller.random().nextBoolean() ? FIRST_NAME : SECOND_NAME;
        boolean byListing = caller.random().nextInt(3) == 0;
        AttemptReply reply = caller.get(byListing ? tables : tables + "/" + name + "/head");
        if (reply.status() == 404 && !byListing) {
            seen(reply, name, HistoryEvent.ABSENT);
        } else if (caller.expectSuccess(reply, "a look-up")) {
            JsonNode json = reply.json();
            String listed = json.findValuesAsText("name").contains(name) ? HistoryEvent.LISTED : HistoryEvent.ABSENT;
            seen(reply, name, byListing ? listed : json.required("table-uuid").asText());
        }
    }

    void live() {
        String uuid = raceCreates();
        // These must get their first answers, and leave the new table alone.
        lastRound.forEach(request -> caller.expectSuccess(request.settle(caller), "a late resend of " + request));
        TorturedTable table = TorturedTable.named(caller.tenant(), FIRST_NAME);
        SentChange append =
                SentChange.append(caller, table, List.of(Patient.get(table::uploadRow), Patient.get(table::uploadRow)));
        append.settle(caller);
        restoreTheLastTable(table);
        lastUuid = uuid;
        try (Pinned pin = Pinned.head(caller, table)) {
            KeyedRequest rename = KeyedRequest.rename(caller, FIRST_NAME, SECOND_NAME);
            Span renamed = rename.mustSucceed(caller).span();
            named(renamed, FIRST_NAME, HistoryEvent.ABSENT);
            named(renamed, SECOND_NAME, uuid);
            append.attempt(caller);
            KeyedRequest drop = KeyedRequest.drop(caller, SECOND_NAME);
            named(drop.mustSucceed(caller).span(), SECOND_NAME, HistoryEvent.ABSENT);
            lastRound = List.of(rename, drop);
            caller.rest(1_500);
            append.attempt(caller);
            pin.read(Integer.MAX_VALUE);
        }
    }

    /** If this reached the table that has the name now, it would empty it. */
    private void restoreTheLastTable(TorturedTable successor) {
        if (lastUuid != null) {
            AttemptReply reply = new KeyedRequest(
                            "POST", successor.route("/restore"), Map.of("table-uuid", lastUuid, "snapshot-id", 0))
                    .settle(caller);
            if (reply.status() != 404) {
                caller.history().unexpected("a restore of the dropped table " + lastUuid + " got " + reply);
            }
        }
    }

    private String raceCreates() {
        List<AttemptReply> replies = Patient.together(
                caller, 2, (racer, _) -> KeyedRequest.create(racer, FIRST_NAME).settle(racer));
        List<AttemptReply> won =
                replies.stream().filter(AttemptReply::isSuccess).toList();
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

    private void seen(AttemptReply reply, String name, String table) {
        caller.history().add(new NameSeen(reply.span(), reply.node(), tables + "/" + name, table));
    }
}
