package io.tallyhouse.client;

import com.google.common.collect.AbstractIterator;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tallyhouse.client.http.Rest;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.model.catalog.FilePages;
import io.tallyhouse.model.catalog.ListedFilePage;
import java.io.UncheckedIOException;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** A listing's pages. The first is fetched at once, and each later one when it is reached. */
final class ListingPages implements Iterable<ListedFilePage> {
    private final Rest rest;
    private final RoutePath route;
    private final ListedFilePage first;

    ListingPages(Rest rest, RoutePath route) {
        this.rest = rest;
        this.route = route;
        this.first = fetch("");
    }

    ListedFilePage first() {
        return first;
    }

    @Override
    public Iterator<ListedFilePage> iterator() {
        return new AbstractIterator<>() {
            private @Nullable ListedFilePage page;

            @Override
            protected @Nullable ListedFilePage computeNext() {
                if (page != null && page.getNextPageToken().isEmpty()) {
                    return endOfData();
                }
                page = page == null ? first : fetch(page.getNextPageToken());
                return page;
            }
        };
    }

    private ListedFilePage fetch(String token) {
        try {
            return ListedFilePage.parseFrom(rest.get(route.with("pageToken", token), FilePages.MEDIA_TYPE));
        } catch (InvalidProtocolBufferException malformed) {
            throw new UncheckedIOException("the reply is not a page of files", malformed);
        }
    }
}
