package io.tallyhouse.catalog.client.names;

import com.google.common.collect.Streams;
import io.tallyhouse.catalog.client.names.Names.Kind;
import io.tallyhouse.catalog.protocol.TableHandles;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.HomeQuery;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.Listing;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.TableName;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/** Visits all that is in a namespace which a cascade has closed to new names. Whatever is dropped meanwhile is passed over. */
record NamespaceWalk(Settler settler, TenantAccount tenant) {
    private static final int PAGE = 100;

    record Entry(Kind kind, TableName name, TableId id) {}

    /** Each comes after those that are in it. */
    Stream<List<String>> namespaces(List<String> top) {
        Stream<List<String>> below = pages(Listing.newBuilder().addAllNamespace(top), HomeQuery.Builder::setNamespaces)
                .flatMap(page -> page.getNamesList().stream())
                .flatMap(child ->
                        namespaces(Stream.concat(top.stream(), Stream.of(child)).toList()));
        return Stream.concat(below, Stream.of(top));
    }

    /** In pages, each of which is read only when it is wanted. */
    Stream<List<Entry>> entries(List<String> namespace, Kind kind) {
        return pages(
                        Listing.newBuilder().addAllNamespace(namespace).setViews(kind == Kind.VIEW),
                        HomeQuery.Builder::setNames)
                .map(page -> Streams.zip(
                                page.getNamesList().stream(),
                                page.getNameRowsList().stream(),
                                (name, row) -> new Entry(
                                        kind,
                                        TableName.newBuilder()
                                                .addAllNamespace(namespace)
                                                .setName(name)
                                                .build(),
                                        TableHandles.id(tenant.id(), row.getTable())))
                        .toList())
                .filter(page -> !page.isEmpty());
    }

    private Stream<HomeReply> pages(
            Listing.Builder listing, BiFunction<HomeQuery.Builder, Listing, HomeQuery.Builder> asking) {
        Function<String, Optional<HomeReply>> read = after -> settled(asking.apply(
                HomeQuery.newBuilder(), listing.setLimit(PAGE).setAfter(after).build()));
        return Stream.iterate(
                        read.apply(""),
                        Optional::isPresent,
                        page -> page.filter(HomeReply::getMore)
                                .flatMap(last -> read.apply(last.getNamesList().getLast())))
                .map(Optional::orElseThrow);
    }

    /** A create or a rename may have been reserved before the cascade began. */
    private Optional<HomeReply> settled(HomeQuery.Builder query) {
        try {
            return Optional.of(settler.unblocked(tenant.homeShard(), () -> {
                HomeReply page = settler.shards().query(tenant, query);
                return page.getNameRowsList().stream()
                        .filter(row -> row.getPending().hasTo())
                        .findAny()
                        .map(row -> HomeReply.newBuilder()
                                .setBlocker(row.getPending())
                                .build())
                        .orElse(page);
            }));
        } catch (RequestException refusal) {
            if (refusal.failure() != Failure.NO_SUCH_NAMESPACE) {
                throw refusal;
            }
            return Optional.empty();
        }
    }
}
