package io.tallyhouse.torture.client;

import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.util.UUIDUtil;
import org.jspecify.annotations.Nullable;

/** A keyed request whose attempts are not recorded. */
record KeyedRequest(String method, String route, @Nullable Object body, UUID key) {
    KeyedRequest(String method, String route, @Nullable Object body) {
        this(method, route, body, UUIDUtil.generateUuidV7());
    }

    static KeyedRequest create(Caller caller, String name) {
        return new KeyedRequest(
                "POST",
                TorturedTable.tables(caller.tenant()),
                Map.of(
                        "name",
                        name,
                        "schema",
                        TorturedTable.SCHEMA,
                        "partition-spec",
                        TorturedTable.SPEC,
                        "stage-create",
                        false));
    }

    static KeyedRequest rename(Caller caller, String from, String to) {
        return new KeyedRequest(
                "POST",
                TorturedTable.prefix(caller.tenant()) + "/tables/rename",
                Map.of(
                        "source", TableIdentifier.of(TorturedTable.NAMESPACE, from),
                        "destination", TableIdentifier.of(TorturedTable.NAMESPACE, to)));
    }

    static KeyedRequest drop(Caller caller, String name) {
        return new KeyedRequest("DELETE", TorturedTable.tables(caller.tenant()) + "/" + name, null);
    }

    AttemptReply attempt(Caller caller) {
        return caller.send(method, route, body, key);
    }

    AttemptReply settle(Caller caller) {
        return caller.insist(() -> attempt(caller));
    }

    AttemptReply mustSucceed(Caller caller) {
        return settle(caller).orThrow(toString());
    }
}
