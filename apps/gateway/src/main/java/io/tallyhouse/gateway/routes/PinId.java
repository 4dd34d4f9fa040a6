package io.tallyhouse.gateway.routes;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import java.util.List;
import java.util.Optional;

/** A pin's id holds its table's UUID, so that it outlives a rename or drop. */
record PinId(TableId table, long number) {
    /** A tenant cannot name a hold. */
    static PinId inPath(Request request) {
        PinId id = parse(request.tenant(), request.path("pin-id"));
        if (id.number() < 0) {
            throw noSuchPin();
        }
        return id;
    }

    /** Another tenant's pin is refused by its form alone, like one that could never exist. */
    static PinId parse(TenantAccount tenant, String text) {
        List<String> parts = Splitter.on('.').limit(2).splitToList(text);
        Long number = Longs.tryParse(parts.getLast());
        Optional<TableId> table = tenant.tableWithUuid(parts.getFirst());
        if (table.isEmpty() || number == null) {
            throw noSuchPin();
        }
        return new PinId(table.get(), number);
    }

    @Override
    public String toString() {
        return table + "." + number;
    }

    private static RequestException noSuchPin() {
        return Failure.NOT_FOUND.because("there is no such pin");
    }
}
