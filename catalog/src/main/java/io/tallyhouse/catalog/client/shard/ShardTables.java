package io.tallyhouse.catalog.client.shard;

import static io.tallyhouse.catalog.client.shard.ShardClient.query;
import static io.tallyhouse.catalog.client.shard.ShardClient.target;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.tables.Nothing;
import io.tallyhouse.catalog.protocol.tables.TableQuery;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.data.columns.NameHistories;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ChangeScan;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.EditCheck;
import io.tallyhouse.model.catalog.EncodedFilePage;
import io.tallyhouse.model.catalog.EventIdPage;
import io.tallyhouse.model.catalog.FilePage;
import io.tallyhouse.model.catalog.FilePages;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.NameHistory;
import io.tallyhouse.model.catalog.Rendering;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.TableDescription;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.TableStatistics;
import io.tallyhouse.model.catalog.Tables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.BinaryOperator;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;

/** Reads tables from their shards. */
public final class ShardTables implements Tables {
    private static final long LAYOUT_CACHE_BYTES =
            Math.min(512L << 20, Runtime.getRuntime().maxMemory() / 8);

    private static final long UNPARSED_BYTES = 8 << 20;

    private final ShardClient shards;

    /** Replies like the shard's, for the commits that may follow engines' loads. Caffeine would turn away what is used only once. Short work must only read it, which waits for no lock. */
    private final ConcurrentMap<TableId, TableReply> unparsedLayouts = CacheBuilder.newBuilder()
            .maximumWeight(UNPARSED_BYTES)
            .<TableId, TableReply>weigher((_, reply) -> 2 * reply.getSerializedSize() + 1000)
            .build()
            .asMap();

    private final Cache<TableId, TableLayout> layouts = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(LAYOUT_CACHE_BYTES)
            .<TableId, TableLayout>weigher((table, layout) -> layout.estimatedBytes())
            .build();

    public ShardTables(ShardClient shards) {
        this.shards = shards;
    }

    @Override
    public Head head(TableRef table) {
        return shards.read(query(target(table)).setHead(Nothing.getDefaultInstance()))
                .getHead();
    }

    @Override
    public TableDescription describe(TableRef table) {
        return shards.read(query(target(table)).setDescribe(Nothing.getDefaultInstance()))
                .getDescription();
    }

    @Override
    public Definition definition(TableId table, long version) {
        return shards.read(query(target(table)).setDefinition(version)).getDefinition();
    }

    @Override
    public NameHistory names(TableId table, Definition definition) {
        if (definition.hasNames() || definition.getSchemaIdsCount() == 0) {
            return definition.getNames();
        }
        SortedMap<Integer, Schema> listed = new TreeMap<>();
        parts(table, DefinitionPart.Kind.SCHEMA, definition.getSchemaIdsList())
                .forEach(part -> listed.put(part.getId(), SchemaParser.fromJson(part.getJson())));
        Map<String, Integer> topLevel = new LinkedHashMap<>();
        shards.read(query(target(table)).setColumnNames(Nothing.getDefaultInstance()))
                .getColumnNames()
                .getColumnsList()
                .forEach(column -> topLevel.put(column.getName(), column.getId()));
        Schema present = Objects.requireNonNull(listed.get(definition.getCurrentSchemaId()));
        return NameHistories.recovered(definition, present, List.copyOf(listed.values()), topLevel);
    }

    @Override
    public List<DefinitionPart> parts(TableId table, DefinitionPart.Kind kind, List<Integer> ids) {
        List<DefinitionPart> parts = new ArrayList<>();
        // A wide table's schema is hundreds of kilobytes.
        for (List<Integer> batch : Lists.partition(ids, 32)) {
            parts.addAll(shards.read(query(target(table))
                            .setParts(
                                    TableQuery.Parts.newBuilder().setKind(kind).addAllIds(batch)))
                    .getPartsList());
        }
        return parts;
    }

    @Override
    public Optional<TableLayout> cachedLayout(TableId table) {
        return Optional.ofNullable(layouts.getIfPresent(table));
    }

    /** @param parts none, or those of the definition's layout and maybe its sort order */
    void expectLayout(TableId table, Definition definition, List<DefinitionPart> parts) {
        if (!parts.isEmpty()) {
            unparsedLayouts.put(
                    table,
                    TableReply.newBuilder()
                            .setDefinition(definition)
                            .addAllParts(
                                    Iterables.filter(parts, part -> part.getKind() != DefinitionPart.Kind.SORT_ORDER))
                            .build());
        }
    }

    @Override
    public TableLayout layout(TableId table, long minVersion) {
        TableLayout cached = layouts.getIfPresent(table);
        if (cached != null && cached.definition().getVersion() >= minVersion) {
            return cached;
        }
        TableReply reply = Optional.ofNullable(unparsedLayouts.get(table))
                .filter(brought -> brought.getDefinition().getVersion() >= minVersion)
                .orElseGet(() -> shards.read(query(target(table)).setLayout(Nothing.getDefaultInstance())));
        Definition definition = reply.getDefinition();
        TableLayout fresh = TableLayout.parse(
                definition.toBuilder().setNames(names(table, definition)).build(), reply.getPartsList());
        layouts.asMap()
                .merge(
                        table,
                        fresh,
                        BinaryOperator.maxBy(Comparator.comparingLong(
                                layout -> layout.definition().getVersion())));
        return fresh;
    }

    @Override
    public List<Snapshot> snapshots(TableRef table, long afterId, int limit) {
        return StoredMessages.snapshots(snapshotPage(table, afterId, limit));
    }

    @Override
    public List<ByteString> encodedSnapshots(TableRef table, long afterId, int limit) {
        return snapshotPage(table, afterId, limit).getSnapshotsList();
    }

    @Override
    public List<Snapshot> imports(TableRef table, long throughId, int limit) {
        return StoredMessages.snapshots(shards.read(query(target(table))
                .setImports(TableQuery.Page.newBuilder().setFrom(throughId).setLimit(limit))));
    }

    @Override
    public EventIdPage eventIds(TableId table, ByteString from) {
        return shards.read(query(target(table)).setEventIdsFrom(from)).getEventIds();
    }

    private TableReply snapshotPage(TableRef table, long afterId, int limit) {
        return shards.read(query(target(table))
                .setSnapshots(TableQuery.Page.newBuilder().setFrom(afterId).setLimit(limit)));
    }

    @Override
    public Snapshot snapshot(TableRef table, long snapshotId) {
        return StoredMessages.snapshots(shards.read(query(target(table)).setSnapshot(snapshotId)))
                .getFirst();
    }

    @Override
    public Snapshot snapshotAt(TableRef table, long timestampMs) {
        return StoredMessages.snapshots(shards.read(query(target(table)).setSnapshotAtWallMs(timestampMs)))
                .getFirst();
    }

    @Override
    public EncodedFilePage encodedFiles(TableRef table, FileScan scan) {
        return shards.read(query(target(table)).setFiles(scan)).getEncodedFiles();
    }

    @Override
    public FilePage changes(TableId table, ChangeScan scan) {
        return FilePages.parse(
                shards.read(query(target(table)).setChanges(scan)).getEncodedFiles());
    }

    @Override
    public Optional<Snapshot> displacedMarker(TableId table, String writerId) {
        return shards.read(query(target(table)).setDisplacedMarker(writerId)).getSnapshotsList().stream()
                .findFirst()
                .map(bytes -> StoredMessages.parse(Snapshot.parser(), bytes));
    }

    @Override
    public EditCheck editsAfter(TableRef table, FileScan read) {
        return shards.read(query(target(table)).setEdits(read)).getEdits();
    }

    @Override
    public TableStatistics statistics(TableRef table) {
        TableReply reply = shards.read(query(target(table)).setStatistics(Nothing.getDefaultInstance()));
        return TableStatistics.newBuilder()
                .setHead(reply.getHead())
                .addAllColumns(reply.getColumnsList())
                .build();
    }

    @Override
    public Optional<Rendering> latestRendering(TableId table, String name, long snapshotId) {
        TableReply reply = shards.read(query(target(table))
                .setLatestRendering(Rendering.newBuilder().setName(name).setSnapshotId(snapshotId)));
        return reply.hasRendering() ? Optional.of(reply.getRendering()) : Optional.empty();
    }
}
