package io.tallyhouse.torture.client;

import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.torture.history.HistoryEvent.Revoked;
import io.tallyhouse.torture.history.HistoryEvent.Used;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.util.UUIDUtil;
import org.jspecify.annotations.Nullable;

/** Makes credentials and revokes them, and goes on using them through any node, so that no cache goes cold. */
final class Revoker {
    private static final int REMEMBERED = 30;

    /** @param caller signs in with the credential */
    private record Issued(String name, Caller caller, StorageKeys keys) {}

    private final Caller admin;
    private final Tallyhouse house;
    private final TorturedTable table;
    private final Deque<Issued> revoked = new ArrayDeque<>();

    Revoker(Caller admin, Tallyhouse house, TorturedTable table) {
        this.admin = admin;
        this.house = house;
        this.table = table;
    }

    void run() {
        String name = "key-" + UUID.randomUUID();
        String route = TorturedTable.prefix(admin.tenant()) + "/credentials";
        AttemptReply created = mustSucceed(admin, "POST", route, Map.of("credential", name, "role", "write"));
        TenantCredentials secret = RestJson.as(TenantCredentials.class, created.json());
        Caller holder = admin.withToken(Patient.get(() -> house.tenant(secret).token()));
        AttemptReply pin = mustSucceed(holder, "POST", table.route("/pins"), Map.of("lease-seconds", 1));
        Issued issued = new Issued(name, holder, StorageKeys.parse(pin.json()));
        use(issued);
        admin.history()
                .add(new Revoked(
                        mustSucceed(admin, "DELETE", route + "/" + name, null).span(), name));
        revoked.addLast(issued);
        if (revoked.size() > REMEMBERED) {
            revoked.removeFirst();
        }
        revoked.forEach(this::use);
    }

    /** An object that does not exist is a 404 only to those who may read it. */
    private void use(Issued issued) {
        Caller holder = issued.caller();
        note(issued, holder.get(table.route("/head")));
        note(issued, holder.getObject(issued.keys(), table.handle().location() + "/data/none"));
    }

    private void note(Issued issued, AttemptReply reply) {
        admin.history().add(new Used(reply.span(), reply.node(), issued.name(), reply.status()));
    }

    private static AttemptReply mustSucceed(Caller caller, String method, String route, @Nullable Object body) {
        UUID key = UUIDUtil.generateUuidV7();
        return caller.insist(() -> caller.send(method, route, body, key)).orThrow(method + " " + route);
    }
}
