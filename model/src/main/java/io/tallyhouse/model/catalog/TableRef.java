package io.tallyhouse.model.catalog;

import io.tallyhouse.model.TableId;
import org.jspecify.annotations.Nullable;

/**
 * Says which table a call means. With a name, the call fails with {@code NO_SUCH_TABLE} unless the table is live and
 * has that name now, so a stale name cache costs a retry and never reaches a wrong table. Without one it also reaches
 * a table that is staged, renamed, or dropped and not yet collected.
 */
public record TableRef(TableId id, @Nullable TableName name) {
    public static TableRef byId(TableId id) {
        return new TableRef(id, null);
    }
}
