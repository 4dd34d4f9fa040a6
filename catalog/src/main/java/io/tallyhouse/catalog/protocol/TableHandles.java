package io.tallyhouse.catalog.protocol;

import io.tallyhouse.catalog.protocol.home.TableHandle;
import io.tallyhouse.model.TableId;

/** A home shard's rows name a table without its tenant. */
public final class TableHandles {

    private TableHandles() {}

    public static TableId id(int tenant, TableHandle handle) {
        return new TableId(tenant, handle.getShard(), handle.getSerial());
    }
}
