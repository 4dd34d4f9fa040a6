package io.tallyhouse.model.catalog;

import io.tallyhouse.model.TableId;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Says which table a call means. With a name, the call fails with {@code NO_SUCH_TABLE} unless the table is live and
 * has that name now, so a stale name cache costs a retry and never reaches a wrong table. Without one it also reaches
 * a table that is staged, renamed, or dropped and not yet collected.
 *
 * @param byName the request means whichever table has the name, and the id is only a guess. Otherwise a resend gets its
 *     first answer from this table even if the name has gone
 * @param nameVersion unless it is zero, the call also fails if the table has been renamed since it had this one
 * @param actor whom its commits name, for a request that changes threads; otherwise empty
 */
public record TableRef(TableId id, @Nullable TableName name, boolean byName, long nameVersion, String actor) {
    public TableRef(TableId id, @Nullable TableName name, boolean byName) {
        this(id, name, byName, 0, "");
    }

    public TableRef(TableId id, @Nullable TableName name) {
        this(id, name, false);
    }

    /** Where a request's keys are kept: with the table whose UUID it asserts, if that is one of this tenant's. */
    public TableRef orMeant(Optional<String> uuid) {
        return uuid.flatMap(text -> TableId.parse(text.toLowerCase(Locale.ROOT)))
                .filter(meant -> meant.tenant() == id.tenant())
                .map(TableRef::byId)
                .orElse(this);
    }

    /** As the key of a cache's entry. A name can take 4 KiB. */
    public int estimatedBytes() {
        return 256 + (name == null ? 0 : 2 * name.getSerializedSize());
    }

    public TableRef atNameVersion(long version) {
        return new TableRef(id, name, byName, version, actor);
    }

    public TableRef by(String who) {
        return new TableRef(id, name, byName, nameVersion, who);
    }

    public static TableRef byId(TableId id) {
        return new TableRef(id, null);
    }
}
