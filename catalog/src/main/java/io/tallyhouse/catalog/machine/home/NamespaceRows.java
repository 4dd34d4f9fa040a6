package io.tallyhouse.catalog.machine.home;

import io.tallyhouse.catalog.protocol.NameRules;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.Listing;
import io.tallyhouse.catalog.protocol.home.NameRow;
import io.tallyhouse.catalog.protocol.home.NamespaceChange;
import io.tallyhouse.catalog.protocol.home.NamespaceRow;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.List;
import java.util.Optional;

/** Namespaces. One is created inside its parent, and dropped only when empty, so no name is ever an orphan. */
public final class NamespaceRows {
    public interface Edit {
        HomeReply apply(int tenant, NamespaceChange change, WritableRows rows);
    }

    private NamespaceRows() {}

    public static HomeReply create(int tenant, NamespaceChange change, WritableRows rows) {
        List<String> levels = change.getLevelsList();
        CascadeRows.requireNoneOver(tenant, levels, rows);
        require(tenant, levels.subList(0, levels.size() - 1), rows);
        if (rows.get(HomeKeys.namespace(tenant, levels)) != null) {
            throw Failure.ALREADY_EXISTS.because("Namespace already exists: " + NameRules.dotted(levels));
        }
        put(tenant, levels, NamespaceRow.newBuilder().putAllProperties(change.getUpdatesMap()), rows);
        return HomeReply.getDefaultInstance();
    }

    /** Replies with the names of the properties that it removed. */
    public static HomeReply update(int tenant, NamespaceChange change, WritableRows rows) {
        NamespaceRow.Builder row = require(tenant, change.getLevelsList(), rows).toBuilder();
        List<String> removed = change.getRemovalsList().stream()
                .filter(row::containsProperties)
                .toList();
        removed.forEach(row::removeProperties);
        put(tenant, change.getLevelsList(), row.putAllProperties(change.getUpdatesMap()), rows);
        return HomeReply.newBuilder().addAllNames(removed).build();
    }

    /** A reserved name counts as content, which is what orders a drop against a create in the namespace. */
    public static HomeReply drop(int tenant, NamespaceChange change, WritableRows rows) {
        List<String> levels = change.getLevelsList();
        require(tenant, levels, rows);
        Optional<NameRow> content = HomeRows.first(rows, HomeKeys.namesIn(tenant, false, levels))
                .or(() -> HomeRows.first(rows, HomeKeys.namesIn(tenant, true, levels)))
                .map(value -> StoredMessages.parse(NameRow.parser(), value));
        if (content.filter(NameRow::hasPending).isPresent()) {
            return NameRows.blockedBy(content.get().getPending());
        }
        if (content.isPresent()
                || HomeRows.first(rows, HomeKeys.namespacesIn(tenant, levels)).isPresent()) {
            throw Failure.NOT_EMPTY.because("Namespace " + NameRules.dotted(levels) + " is not empty");
        }
        rows.delete(HomeKeys.namespace(tenant, levels));
        return HomeReply.getDefaultInstance();
    }

    public static HomeReply describe(int tenant, List<String> levels, Rows rows) {
        return HomeReply.newBuilder()
                .setNamespace(require(tenant, levels, rows))
                .build();
    }

    public static HomeReply list(int tenant, Listing listing, Rows rows) {
        require(tenant, listing.getNamespaceList(), rows);
        HomeReply.Builder reply = HomeReply.newBuilder();
        byte[] prefix = HomeKeys.namespacesIn(tenant, listing.getNamespaceList());
        return reply.setMore(HomeRows.page(rows, prefix, listing, (name, value) -> reply.addNames(name)))
                .build();
    }

    /** The root, which has no levels, exists as long as the tenant. */
    static NamespaceRow require(int tenant, List<String> levels, Rows rows) {
        AccountRows.requireLive(tenant, rows);
        if (levels.isEmpty()) {
            return NamespaceRow.getDefaultInstance();
        }
        return HomeRows.get(rows, HomeKeys.namespace(tenant, levels), NamespaceRow.parser())
                .orElseThrow(() ->
                        Failure.NO_SUCH_NAMESPACE.because("Namespace does not exist: " + NameRules.dotted(levels)));
    }

    private static void put(int tenant, List<String> levels, NamespaceRow.Builder changed, WritableRows rows) {
        NamespaceRow row = changed.build();
        NameRules.checkPropertyBytes(row.getSerializedSize());
        rows.put(HomeKeys.namespace(tenant, levels), row.toByteArray());
    }
}
