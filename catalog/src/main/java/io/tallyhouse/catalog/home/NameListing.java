package io.tallyhouse.catalog.home;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.home.Names.Kind;
import io.tallyhouse.catalog.home.proto.HomeQuery;
import io.tallyhouse.catalog.home.proto.HomeReply;
import io.tallyhouse.catalog.home.proto.Listing;
import io.tallyhouse.catalog.home.proto.NameChange;
import io.tallyhouse.catalog.home.proto.NameRow;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.TableName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reads a namespace's tables or views, a page at a time. {@link RenameRows} makes the pages fit together. */
record NameListing(Settler settler) {
    /** In a place to resume, it parts the last name from the first page's log index. No name holds it. */
    private static final char AS_OF = '\0';

    Page<String> page(Tenant tenant, Kind kind, List<String> namespace, String after, int limit) {
        NameRules.checkNamespace(namespace);
        Listing.Builder listing = Listing.newBuilder()
                .addAllNamespace(namespace)
                .setViews(kind == Kind.VIEW)
                .setAfter(after)
                .setLimit(limit);
        int parting = after.indexOf(AS_OF);
        Long asOfIndex = parting < 0 ? null : Longs.tryParse(after.substring(parting + 1));
        if (asOfIndex != null) {
            listing.setAfter(after.substring(0, parting)).setAsOfIndex(asOfIndex);
        }
        HomeReply listed = read(tenant, HomeQuery.newBuilder().setSteadyNames(listing));
        return new Page<>(
                heldNames(tenant, namespace, listed),
                listed.getMore()
                        ? Optional.of(listed.getResumeAfter() + AS_OF + listed.getAsOfIndex())
                        : Optional.empty());
    }

    /** The pages take a pending rename for not yet made, so any that was made before this request must be settled. */
    private HomeReply read(Tenant tenant, HomeQuery.Builder query) {
        HomeReply listed = settler.shards().query(tenant, query);
        List<NameChange> made = listed.getPendingRenamesList().stream()
                .filter(rename ->
                        !settler.presentName(tenant.homeShard(), rename).equals(Optional.of(rename.getFrom())))
                .toList();
        if (made.isEmpty()) {
            return listed;
        }
        HomeReply again = settler.shards().query(tenant, query);
        if (!Collections.disjoint(made, again.getPendingRenamesList())) {
            throw Failure.UNAVAILABLE.because("a rename in this namespace is not yet settled");
        }
        return again;
    }

    private List<String> heldNames(Tenant tenant, List<String> namespace, HomeReply listed) {
        // One answer a change, so that a page never shows a table under both of its names.
        Map<NameChange, Optional<TableName>> presentNames = new HashMap<>();
        List<String> names = new ArrayList<>();
        for (int i = 0; i < listed.getNamesCount(); i++) {
            NameRow row = listed.getNameRows(i);
            TableName name = TableName.newBuilder()
                    .addAllNamespace(namespace)
                    .setName(listed.getNames(i))
                    .build();
            if (!row.hasPending()
                    || presentNames
                            .computeIfAbsent(
                                    row.getPending(), change -> settler.presentName(tenant.homeShard(), change))
                            .equals(Optional.of(name))) {
                names.add(name.getName());
            }
        }
        return names;
    }
}
