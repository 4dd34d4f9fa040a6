package io.tallyhouse.query.engine.direct;

import io.tallyhouse.catalog.client.queries.Relations.Version;
import io.tallyhouse.client.ListedFile;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.query.engine.ViewText;
import io.tallyhouse.query.engine.scan.ParallelSteps;
import io.tallyhouse.query.engine.scan.PinnedTable;
import io.tallyhouse.query.engine.statement.Sources;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.iceberg.catalog.TableIdentifier;

/** What one direct read's names mean. Each is looked up once, after the read has begun. */
final class Lookups implements Sources.Finder {
    private static final int MAX_NAMES = 32;
    private static final int AT_ONCE = 8;
    private static final long MAX_FILE_BYTES = 32 << 20;

    /** Many direct reads run at once, and a parsed definition takes several times its text. */
    private static final int MAX_DEFINITION_CHARS = 256 << 10;

    private final DirectReader reader;
    private final KeptRelations kept;
    private final Map<TableIdentifier, Optional<Version>> versions = new ConcurrentHashMap<>();
    private final AtomicLong fileBytes = new AtomicLong();
    private final AtomicLong definitionChars = new AtomicLong();

    Lookups(DirectReader reader, KeptRelations kept) {
        this.reader = reader;
        this.kept = kept;
    }

    /** Of all the names so far. An empty one has neither a table nor a view, which is part of what a statement means. */
    Map<TableIdentifier, Optional<Version>> versions() {
        return Map.copyOf(versions);
    }

    void find(Collection<TableIdentifier> names) {
        if (!names.isEmpty()) {
            ParallelSteps.map(List.copyOf(names), AT_ONCE, this::version);
        }
    }

    @Override
    public PinnedTable table(TableIdentifier name, Map<String, ?> terms) {
        if (!terms.isEmpty()) {
            throw new NotShort("it chooses a snapshot");
        }
        Version version = version(name)
                .filter(found -> !found.definition().isView())
                .orElseThrow(() -> Failure.NO_SUCH_TABLE.because("there is no table " + name));
        PinnedTable table = kept.table(reader, name, version);
        countDefinition(table.definitionChars());
        return table.overlaid(this::counted);
    }

    @Override
    public ViewText view(TableIdentifier name) {
        Version version = version(name).orElseThrow(() -> Failure.NO_SUCH_VIEW.because("there is no view " + name));
        ViewText view = kept.view(reader, name, version);
        countDefinition(view.getSerializedSize());
        return view;
    }

    private void countDefinition(int chars) {
        if (definitionChars.addAndGet(chars) > MAX_DEFINITION_CHARS) {
            throw new NotShort("its tables or views are long");
        }
    }

    private Optional<Version> version(TableIdentifier name) {
        if (!versions.containsKey(name)) {
            if (versions.size() >= MAX_NAMES) {
                throw new NotShort("it reads many tables");
            }
            TableName asked = TableName.newBuilder()
                    .addAllNamespace(List.of(name.namespace().levels()))
                    .setName(name.name())
                    .build();
            versions.putIfAbsent(name, reader.relations().find(reader.client(), asked));
        }
        return versions.getOrDefault(name, Optional.empty());
    }

    private Iterable<ListedFile> counted(Iterable<ListedFile> files) {
        for (ListedFile listed : files) {
            if (fileBytes.addAndGet(listed.file().fileSizeInBytes()) > MAX_FILE_BYTES) {
                throw new NotShort("it reads large files");
            }
        }
        return files;
    }
}
