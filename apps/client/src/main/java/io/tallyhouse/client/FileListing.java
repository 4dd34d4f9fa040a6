package io.tallyhouse.client;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import io.tallyhouse.client.http.Rest;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.data.pruning.Filter;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ContentFiles;
import io.tallyhouse.model.catalog.FilePages;
import io.tallyhouse.model.catalog.ListedFilePage;
import io.tallyhouse.model.catalog.NameHistory;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;

/** The files of one snapshot that may hold rows matching a filter, delete files first, fetched a page at a time. */
public final class FileListing implements Iterable<ListedFile> {
    public static final int LEAN_PAGE_FILES = 1000;

    private static final int PAGE_FILES = 3000;
    private static final int MEASURED_PAGE_FILES = 250;

    /** Decoding a page's statistics takes longer than fetching it. */
    private static final int PAGES_AT_ONCE = 3;

    private final ListingPages pages;
    private final boolean readsAhead;
    private final TableId table;
    private final Schema schema;
    private final NameHistory names;
    private final Map<Integer, PartitionSpec> specs = new HashMap<>();

    public FileListing(Rest rest, RoutePath route, Expression filter) {
        this(rest, filtered(rest, route, filter).with("pageSize", PAGE_FILES), true);
    }

    private FileListing(FileListing listing, Schema schema, NameHistory names) {
        readsAhead = listing.readsAhead;
        pages = listing.pages;
        table = listing.table;
        specs.putAll(listing.specs);
        this.schema = schema;
        this.names = names;
    }

    private FileListing(Rest rest, RoutePath route, boolean readsAhead) {
        this.readsAhead = readsAhead;
        pages = new ListingPages(rest, route);
        table = TableId.parse(pages.first().getTableUuid()).orElseThrow();
        schema = SchemaParser.fromJson(pages.first().getSchemaJson());
        names = pages.first().getNames();
        for (String json : pages.first().getSpecJsonList()) {
            PartitionSpec spec = PartitionSpecParser.fromJson(schema, json);
            specs.put(spec.specId(), spec);
        }
    }

    /** Its files have no column statistics or split offsets, and an iterator holds only one short page of them. */
    public static FileListing lean(Rest rest, RoutePath route) {
        return new FileListing(rest, route.with("statistics", false).with("pageSize", LEAN_PAGE_FILES), false);
    }

    /** Its files have their statistics, and an iterator holds only one short page of them. */
    public static FileListing measured(Rest rest, RoutePath route) {
        return new FileListing(rest, route.with("pageSize", MEASURED_PAGE_FILES), false);
    }

    /** Both its filter and its rows go by this schema of the table. */
    static FileListing by(Schema schema, NameHistory names, Rest rest, RoutePath route, Expression filter) {
        RoutePath filtered =
                route.with("filter", Filter.of(schema, filter).toJson()).with("filter-schema-id", schema.schemaId());
        return new FileListing(new FileListing(rest, filtered, Expressions.alwaysTrue()), schema, names);
    }

    public long snapshotId() {
        return pages.first().getSnapshotId();
    }

    public Schema schema() {
        return schema;
    }

    TableColumns columns() {
        return TableColumns.of(schema, names);
    }

    @Override
    public Iterator<ListedFile> iterator() {
        if (!readsAhead) {
            return Iterables.concat(Iterables.transform(pages, this::decode)).iterator();
        }
        return Iterators.concat(Streams.stream(pages)
                .gather(Gatherers.mapConcurrent(
                        PAGES_AT_ONCE, page -> decode(page).iterator()))
                .iterator());
    }

    public Stream<ListedFile> stream() {
        return Streams.stream(this);
    }

    public List<DataFile> dataFiles() {
        return stream()
                .map(ListedFile::file)
                .filter(DataFile.class::isInstance)
                .map(DataFile.class::cast)
                .toList();
    }

    /** Of data and delete files alike, as a commit that removes them names them. */
    public List<String> paths() {
        return stream().map(listed -> listed.file().location()).toList();
    }

    /** How a value is spelled depends on its column's type, so the filter is first bound to the present schema. */
    private static RoutePath filtered(Rest rest, RoutePath route, Expression filter) {
        if (filter.op() == Expression.Operation.TRUE) {
            return route;
        }
        Schema schema =
                SchemaParser.fromJson(rest.get(route.with("pageSize", 1)).required("schema"));
        return route.with("filter", Filter.of(schema, filter).toJson());
    }

    private List<ListedFile> decode(ListedFilePage page) {
        ContentFiles files = new ContentFiles(table, this::spec);
        return page.getFilesList().stream()
                .map(FilePages::entry)
                .map(entry -> new ListedFile(files.of(entry), spec(entry.getSpecId()), entry))
                .toList();
    }

    private PartitionSpec spec(int specId) {
        return Objects.requireNonNull(specs.get(specId));
    }
}
