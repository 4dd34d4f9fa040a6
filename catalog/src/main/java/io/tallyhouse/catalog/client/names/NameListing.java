package io.tallyhouse.catalog.client.names;

import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.client.names.Names.Kind;
import io.tallyhouse.catalog.protocol.NameRules;
import io.tallyhouse.catalog.protocol.Page;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.HomeQuery;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.Listing;
import io.tallyhouse.catalog.protocol.home.NameChange;
import io.tallyhouse.catalog.protocol.home.NameRow;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.TableName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Reads a namespace's tables or views, a page at a time. {@code RenameRows} makes the pages fit together. */
record NameListing(Settler settler) {
    /** In a place to resume, it parts the last name from the first page's log index. No name holds it. */
    private static final char AS_OF = '\0';

    private static final int MAX_ATTEMPTS = 10;

    Page<String> page(
            TenantAccount tenant, Kind kind, List<String> namespace, Set<String> only, String after, int limit) {
        NameRules.checkNamespace(namespace);
        Listing.Builder listing = Listing.newBuilder()
                .addAllNamespace(namespace)
                .setViews(kind == Kind.VIEW)
                .addAllOnly(only)
                .setAfter(after)
                .setLimit(limit);
        int parting = after.indexOf(AS_OF);
        Long asOfIndex = parting < 0 ? null : Longs.tryParse(after.substring(parting + 1));
        if (asOfIndex != null) {
            listing.setAfter(after.substring(0, parting)).setAsOfIndex(asOfIndex);
        }
        for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
            HomeReply listed = read(tenant, listing);
            Optional<List<String>> names = heldNames(tenant, namespace, listed);
            if (names.isPresent()) {
                return new Page<>(
                        names.get(),
                        listed.getMore()
                                ? Optional.of(listed.getResumeAfter() + AS_OF + listed.getAsOfIndex())
                                : Optional.empty());
            }
        }
        throw Failure.UNAVAILABLE.because("changes to the names in this namespace kept overtaking the listing");
    }

    /** The pages take a pending rename for not yet made, so any that was made before this request must be settled. */
    private HomeReply read(TenantAccount tenant, Listing.Builder listing) {
        HomeQuery.Builder query = HomeQuery.newBuilder().setSteadyNames(listing);
        HomeReply listed = settler.shards().query(tenant, query);
        List<NameChange> made = listed.getPendingRenamesList().stream()
                .filter(rename ->
                        !settler.presentName(tenant.homeShard(), rename).equals(Optional.of(rename.getFrom())))
                .toList();
        if (made.isEmpty()) {
            return listed;
        }
        HomeReply again = settler.shards().query(tenant, query);
        if (Collections.disjoint(made, again.getPendingRenamesList())) {
            return again;
        }
        // The home shard takes no commands. A listing of one page has both rows of each rename, and can do without.
        HomeReply whole = settler.shards().query(tenant, HomeQuery.newBuilder().setNames(listing));
        if (whole.getMore()) {
            throw Failure.UNAVAILABLE.because("a rename in this namespace is not yet settled");
        }
        return whole;
    }

    /** Empty if a table has got a name here that is newer than the rows, so that none of them would show it. */
    private Optional<List<String>> heldNames(TenantAccount tenant, List<String> namespace, HomeReply listed) {
        // One answer a change, so that a page never shows a table under both of its names.
        Map<NameChange, Optional<TableName>> presentNames = new HashMap<>();
        List<String> names = new ArrayList<>();
        for (int i = 0; i < listed.getNamesCount(); i++) {
            NameRow row = listed.getNameRows(i);
            if (!row.hasPending()) {
                names.add(listed.getNames(i));
                continue;
            }
            NameChange change = row.getPending();
            Optional<TableName> here = presentNames
                    .computeIfAbsent(change, _ -> settler.presentName(tenant.homeShard(), change))
                    .filter(name -> name.getNamespaceList().equals(namespace));
            if (here.filter(name -> !name.equals(change.getFrom()) && !name.equals(change.getTo()))
                    .isPresent()) {
                return Optional.empty();
            }
            here.map(TableName::getName).filter(listed.getNames(i)::equals).ifPresent(names::add);
        }
        return Optional.of(names);
    }
}
