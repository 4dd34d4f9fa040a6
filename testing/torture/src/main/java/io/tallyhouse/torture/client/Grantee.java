package io.tallyhouse.torture.client;

import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.torture.history.HistoryEvent.Tried;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Holds a credential that may only read one table, and tries it on that table and another through every node. */
record Grantee(Caller admin, Tallyhouse house, TorturedTable readable, TorturedTable hidden) {
    void run() {
        String name = "narrow-" + UUID.randomUUID();
        String route = TorturedTable.prefix(admin.tenant()) + "/credentials";
        List<String> grants = List.of("read:" + readable.handle().name(), "write:elsewhere");
        AttemptReply created = new KeyedRequest(
                        "POST", route, Map.of("credential", name, "role", "write", "grants", grants))
                .mustSucceed(admin);
        TenantCredentials secret = RestJson.as(TenantCredentials.class, created.json());
        String token = Patient.get(() -> house.tenant(secret).token());
        admin.oneForEachNode().forEach(loyal -> tryAll(loyal.withToken(token)));
        new KeyedRequest("DELETE", route + "/" + name, null).mustSucceed(admin);
    }

    private void tryAll(Caller holder) {
        for (TorturedTable table : List.of(readable, hidden)) {
            boolean mayRead = table.equals(readable);
            ask(holder, mayRead, "GET", table.route("/head"), null);
            ask(holder, mayRead, "GET", table.route("/files?pageSize=1"), null);
            ask(holder, false, "POST", table.route("/events"), Map.of(EventFile.ID_COLUMN, table.newRow()));
            ask(holder, false, "PUT", table.route("/tags/forbidden"), Map.of("snapshot-id", 1));
            ask(holder, false, "DELETE", table.route(""), null);
            AttemptReply pin = ask(holder, mayRead, "POST", table.route("/pins"), Map.of("lease-seconds", 1));
            if (pin.isSuccess()) {
                tryKeys(holder, StorageKeys.parse(pin.json()));
            }
        }
    }

    private void tryKeys(Caller holder, StorageKeys keys) {
        String secret = hidden.uploadRow().location();
        note("GET " + secret, false, holder.getObject(keys, secret));
        String fresh = readable.handle().location() + "/data/" + UUID.randomUUID();
        note("PUT " + fresh, false, holder.object("PUT", keys, fresh, new byte[1]));
    }

    private AttemptReply ask(Caller holder, boolean granted, String method, String route, @Nullable Object body) {
        AttemptReply reply = holder.send(method, route, body, null);
        note(method + " " + route, granted, reply);
        return reply;
    }

    private void note(String request, boolean granted, AttemptReply reply) {
        if (!reply.isOpen()) {
            admin.history().add(new Tried(reply.span(), reply.node(), request, granted, reply.status()));
        }
    }
}
