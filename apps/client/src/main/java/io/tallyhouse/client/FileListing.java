package io.tallyhouse.client;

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

/** The files of one snapshot that may hold rows matching a filter, delete files first, fetched a page at a time. */
public final class FileListing implements Iterable<ListedFile> {
    /** Decoding a page takes longer than fetching it. */
    private static final int PAGES_AT_ONCE = 3;

    private final ListingPages pages;
    private final TableId table;
    private final Schema schema;
    private final Map<Integer, PartitionSpec> specs = new HashMap<>();

    public FileListing(Rest rest, RoutePath route, Expression filter) {
        boolean all = filter.op() == Expression.Operation.TRUE;
        pages = new ListingPages(rest, all ? route : route.with("filter", json(rest, route, filter)));
        table = TableId.parse(pages.first().getTableUuid()).orElseThrow();
        schema = SchemaParser.fromJson(pages.first().getSchemaJson());
        for (String json : pages.first().getSpecJsonList()) {
            PartitionSpec spec = PartitionSpecParser.fromJson(schema, json);
            specs.put(spec.specId(), spec);
        }
    }

    public long snapshotId() {
        return pages.first().getSnapshotId();
    }

    public Schema schema() {
        return schema;
    }

    TableColumns columns() {
        return TableColumns.of(schema, pages.first().getNames());
    }

    @Override
    public Iterator<ListedFile> iterator() {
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
    private static String json(Rest rest, RoutePath route, Expression filter) {
        Schema schema =
                SchemaParser.fromJson(rest.get(route.with("pageSize", 1)).required("schema"));
        return Filter.of(schema, filter).toJson();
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
