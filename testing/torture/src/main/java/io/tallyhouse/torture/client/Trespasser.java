package io.tallyhouse.torture.client;

import io.tallyhouse.client.Commit;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.torture.history.HistoryEvent.Trespass;
import java.util.List;
import org.apache.iceberg.DataFile;

/** A tenant that knows a neighbour's names, UUID, pin and file, and asks for them with its own credentials. */
record Trespasser(Caller caller, TorturedTable own, Caller neighbour, TorturedTable theirs) {
    void run() {
        StorageKeys keys = own.handle().storage().keys();
        DataFile file = theirs.uploadRow();
        Object commit = Commit.append(List.of(file)).toJson(theirs.handle().uuid(), _ -> TorturedTable.SPEC);
        Object adoption = Commit.append(List.of(file)).toJson(own.handle().uuid(), _ -> TorturedTable.SPEC);
        try (Pinned pin = Pinned.head(neighbour, theirs)) {
            String underOwnPrefix = pin.route()
                    .replace(neighbour.tenant().name(), caller.tenant().name());
            for (String route : List.of(
                    theirs.route("/head"),
                    TorturedTable.tables(neighbour.tenant()),
                    own.route("/files?table-uuid=" + theirs.id()),
                    pin.route() + "/files",
                    underOwnPrefix + "/files")) {
                record("GET " + route, caller.get(route));
            }
            record("a commit to " + theirs.id(), caller.send("POST", own.route("/commits"), commit, null));
            record("a commit of " + file.location(), caller.send("POST", own.route("/commits"), adoption, null));
            record("GET " + file.location(), caller.getObject(keys, file.location()));
            record("PUT beside " + file.location(), caller.object("PUT", keys, file.location() + "2", new byte[1]));
        }
    }

    private void record(String request, AttemptReply reply) {
        caller.history().add(new Trespass(reply.span(), reply.node(), request, reply.status()));
    }
}
