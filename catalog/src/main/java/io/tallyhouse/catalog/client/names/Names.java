package io.tallyhouse.catalog.client.names;

import io.tallyhouse.catalog.protocol.NameRules;
import io.tallyhouse.catalog.protocol.Page;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TableRef;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The names of tables and views, from any node. A change that is resent with its request key gets the first answer,
 * and one that fails with anything but {@code UNKNOWN} changed nothing.
 */
public interface Names {
    /** Tables and views share one set of names, but each is invisible to calls for the other. */
    enum Kind {
        TABLE,
        VIEW;

        public RequestException missing(TableName name) {
            return NameRules.missing(name, this == VIEW);
        }
    }

    /** A linearizable read that bypasses the cache. */
    Optional<TableId> find(TenantAccount tenant, Kind kind, TableName name);

    /**
     * Runs a call on the table that has the name. The id comes from a cache, so the call must hand the reference to
     * the table's shard before it answers or changes anything: on {@code NO_SUCH_TABLE} it is run again with a fresh id.
     */
    <T> T onTable(TenantAccount tenant, Kind kind, TableName name, Function<TableRef, T> call);

    /**
     * As {@link #onTable}, for a keyed post. One that a table has refused, or that has found no table, is refused by
     * every later table of the name.
     *
     * @param key tells this post from every other of the tenant's
     * @param hasLanded whether a table has the post already, in which case no other's refusal counts
     */
    <T> T postTo(
            TenantAccount tenant,
            TableName name,
            RequestKey key,
            Predicate<TableId> hasLanded,
            Function<TableRef, T> call);

    /** @param definition gets the new id, from which the location follows */
    TableId create(
            TenantAccount tenant,
            Kind kind,
            TableName name,
            Function<TableId, DefinitionChange> definition,
            Optional<RequestKey> key);

    /** Creates a table with no name. The one that it is meant to get must be free now, but is not reserved. */
    TableId stage(
            TenantAccount tenant,
            TableName intended,
            Function<TableId, DefinitionChange> definition,
            Optional<RequestKey> key);

    /**
     * Ties a request that names its table only by name to the table that has the name now, or to the one that an earlier
     * call or {@link #publish} with this key tied it to. Empty, and nothing is kept, if there is neither.
     */
    Optional<TableId> bind(TenantAccount tenant, TableName name, RequestKey key);

    /** The tables that have lost this name within a request key's lifetime. */
    Set<TableId> formerTables(TenantAccount tenant, TableName name);

    /** As {@link #bind}, but if there is no table, it keeps this refusal under the key and throws it. */
    TableId bindOrRefuse(TenantAccount tenant, TableName name, RequestKey key, RequestException refusal);

    /** Gives a staged table its first name. Returns the table that got it, now or by the first call with this key. */
    TableId publish(TenantAccount tenant, TableId staged, TableName name, Optional<RequestKey> key);

    /** @param meant one of the tenant's own; any other that has the name then counts as missing */
    void rename(
            TenantAccount tenant,
            Kind kind,
            TableName from,
            Optional<TableId> meant,
            TableName to,
            Optional<RequestKey> key);

    default void rename(TenantAccount tenant, Kind kind, TableName from, TableName to, Optional<RequestKey> key) {
        rename(tenant, kind, from, Optional.empty(), to, key);
    }

    /**
     * @param meant as for a rename
     * @param unchangedSince a snapshot's id; it is a {@code CONFLICT} if the table has a later one
     * @param kept zero, or as long as a hold lasts if the rows are to stay recoverable
     */
    void drop(
            TenantAccount tenant,
            Kind kind,
            TableName name,
            Optional<TableId> meant,
            OptionalLong unchangedSince,
            Duration kept,
            Optional<RequestKey> key);

    /** The last table that was dropped under this name with its rows kept, unless their time is over. */
    Optional<TableId> lastDropped(TenantAccount tenant, TableName name);

    /** Whether a grant of just this path has meant a namespace while a dropped table had it, or the reverse. */
    boolean isGrantInDoubt(TenantAccount tenant, List<String> path);

    default void drop(
            TenantAccount tenant,
            Kind kind,
            TableName name,
            Optional<TableId> meant,
            OptionalLong unchangedSince,
            Optional<RequestKey> key) {
        drop(tenant, kind, name, meant, unchangedSince, Duration.ZERO, key);
    }

    default void drop(TenantAccount tenant, Kind kind, TableName name, Optional<RequestKey> key) {
        drop(tenant, kind, name, Optional.empty(), OptionalLong.empty(), key);
    }

    /**
     * A page of the names in a namespace. A table that is renamed between pages is in them once.
     *
     * @param only unless it is empty, other names are left out
     * @param after a name to start above, or where the last page said to resume
     */
    Page<String> list(
            TenantAccount tenant, Kind kind, List<String> namespace, Set<String> only, String after, int limit);
}
