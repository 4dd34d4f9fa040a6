package io.tallyhouse.query.engine.direct;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.tallyhouse.catalog.client.queries.Relations.Version;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.client.FileListing;
import io.tallyhouse.client.ListedFile;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.query.engine.ViewText;
import io.tallyhouse.query.engine.scan.PinnedTable;
import io.tallyhouse.query.engine.statement.ViewStatements;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.apache.iceberg.catalog.TableIdentifier;

/** The layouts, listings and views' texts that direct reads have fetched, by credential and version. */
final class KeptRelations {
    private static final int MAX_BYTES = 32 << 20;
    private static final int ENTRY_BYTES = 4 << 10;
    private static final int HEAP_PER_STORED_BYTE = 8;
    private static final int MAX_LISTED_FILES = 200;

    /** Reading so little costs less than another listing for each filter. */
    private static final int MAX_UNPRUNED_FILES = 16;

    private static final int MAX_UNPRUNED_BYTES = 1 << 20;

    /** @param route of a listing, or else empty */
    private record Key(Client client, TableIdentifier name, Version version, String route) {}

    private final Duration longestStay;
    private final Cache<Key, PinnedTable> tables;
    private final Cache<Key, ViewText> views;
    private final Cache<Key, List<ListedFile>> listings;

    /** @param longestStay of the tables' files on the worker */
    KeptRelations(Duration life, Duration longestStay) {
        this.longestStay = longestStay;
        this.tables = cache(life, PinnedTable::definitionChars);
        this.views = cache(life, ViewText::getSerializedSize);
        this.listings = cache(
                life,
                files -> files.stream()
                        .mapToInt(file -> file.entry().getSerializedSize())
                        .sum());
    }

    /** The reader must just have found this version. */
    PinnedTable table(DirectReader reader, TableIdentifier name, Version version) {
        Key key = new Key(reader.client(), name, version, "");
        return kept(
                tables,
                key,
                () -> PinnedTable.unpinned(
                        reader.tenant(),
                        name,
                        reader.relations()
                                .layout(reader.client(), version)
                                .put("max-lease-seconds", longestStay.toSeconds()),
                        (all, filtered) -> listing(reader, key, isTiny(version) ? all : filtered.get())));
    }

    /** The text may be newer than the version, which no later read then finds. */
    ViewText view(DirectReader reader, TableIdentifier name, Version version) {
        return kept(
                views,
                new Key(reader.client(), name, version, ""),
                () -> ViewStatements.text(
                        reader.tenant(), name, version.definition().id().toString()));
    }

    void sweep() {
        List.of(tables, views, listings).forEach(Cache::cleanUp);
    }

    private static boolean isTiny(Version table) {
        return table.files() <= MAX_UNPRUNED_FILES && table.bytes() <= MAX_UNPRUNED_BYTES;
    }

    private List<ListedFile> listing(DirectReader reader, Key table, RoutePath route) {
        return kept(listings, new Key(table.client(), table.name(), table.version(), route.toString()), () -> {
            List<ListedFile> files = ImmutableList.copyOf(
                    Iterables.limit(FileListing.lean(reader.tenant().rest(), route), MAX_LISTED_FILES + 1));
            if (files.size() > MAX_LISTED_FILES) {
                throw new NotShort("it reads many files");
            }
            return files;
        });
    }

    /** No reader waits for another's fetch, which may be given up. */
    private static <T> T kept(Cache<Key, T> cache, Key key, Supplier<T> fetch) {
        T value = cache.getIfPresent(key);
        if (value == null) {
            value = fetch.get();
            cache.put(key, value);
        }
        return value;
    }

    private static <T> Cache<Key, T> cache(Duration life, ToIntFunction<T> storedBytes) {
        return CacheBuilder.newBuilder()
                .maximumWeight(MAX_BYTES)
                .weigher((Key key, T value) ->
                        ENTRY_BYTES + 2 * key.route().length() + HEAP_PER_STORED_BYTE * storedBytes.applyAsInt(value))
                .expireAfterWrite(life)
                .build();
    }
}
