package io.tallyhouse.bench.torture.client;

import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.util.UUIDUtil;
import org.jspecify.annotations.Nullable;

/** A keyed request whose attempts are not recorded. */
record Request(String method, String route, @Nullable Object body, UUID key) {
    Request(String method, String route, @Nullable Object body) {
        this(method, route, body, UUIDUtil.generateUuidV7());
    }

    static Request create(Caller caller, String name) {
        return new Request(
                "POST",
                Subject.tables(caller.tenant()),
                Map.of("name", name, "schema", Subject.SCHEMA, "partition-spec", Subject.SPEC, "stage-create", false));
    }

    static Request rename(Caller caller, String from, String to) {
        return new Request(
                "POST",
                Subject.prefix(caller.tenant()) + "/tables/rename",
                Map.of(
                        "source", TableIdentifier.of(Subject.NAMESPACE, from),
                        "destination", TableIdentifier.of(Subject.NAMESPACE, to)));
    }

    static Request drop(Caller caller, String name) {
        return new Request("DELETE", Subject.tables(caller.tenant()) + "/" + name, null);
    }

    Reply attempt(Caller caller) {
        return caller.send(method, route, body, key);
    }

    Reply settle(Caller caller) {
        return caller.insist(() -> attempt(caller));
    }

    Reply mustSucceed(Caller caller) {
        return settle(caller).orThrow(toString());
    }
}
