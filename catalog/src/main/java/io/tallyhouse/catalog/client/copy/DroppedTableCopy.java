package io.tallyhouse.catalog.client.copy;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.names.Names;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.catalog.IdLine;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoreInputFile;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.model.store.TableFileIO;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.io.SeekableInputStream;

/** Both ends of a copy within the cluster. It stops at the next page of files once the dropped table's pin has ended. */
public record DroppedTableCopy(
        Catalog catalog, Names names, ObjectStore store, TenantAccount tenant, TableId id, long pin, TableName name)
        implements OriginalTable, CopyTarget {
    private static final int FILES_AT_ONCE = 8;
    private static final int MAX_ATTEMPTS = 5;

    /** Returns a staged table that is meant to get the name. */
    public TableId run() {
        return new TableCopier(this, this).copy();
    }

    @Override
    public Level level() {
        return catalog.level();
    }

    @Override
    public Tables tables() {
        return catalog.tables();
    }

    @Override
    public FileScan.Builder scan() {
        return FileScan.newBuilder().setPin(pin);
    }

    /** A file that is missing fails the copy, since it may come back. */
    @Override
    public Set<String> unusablePaths(Supplier<Stream<FileEntry>> files) {
        return Set.of();
    }

    @Override
    public long lastPossibleId(Head head) {
        return Math.max(head.getSnapshotId(), IdLine.of(head).lastSkipped());
    }

    @Override
    public SeekableInputStream open(FileEntry file) {
        return new StoreInputFile(store, stored(file)).newStream();
    }

    @Override
    public void send(Supplier<Stream<FileEntry>> dataFiles, TableId copy) {
        dataFiles
                .get()
                .gather(Gatherers.mapConcurrent(FILES_AT_ONCE, file -> send(file, copy)))
                .forEach(_ -> Scheduler.giveWay());
    }

    @Override
    public TableId stage(DefinitionChange definition) {
        TableId staged = names.stage(tenant, name, _ -> definition, Optional.empty());
        catalog.commits().allowWrites(TableRef.byId(staged), BatchedCommits.COPYING_TIME);
        return staged;
    }

    @Override
    public void put(String key, ByteString content) {
        store.put(key, content.newInput());
    }

    @Override
    public void commit(TableId copy, Commit commit, List<String> batches) {
        RequestKey.Builder key =
                RequestKey.newBuilder().setKey(UUID.randomUUID().toString());
        Commit keyed = commit.toBuilder().addKeys(key).build();
        persist(() -> {
            new BatchedCommits(catalog.commits(), store).land(copy, keyed, batches);
            return copy;
        });
    }

    private StoredObject send(FileEntry file, TableId copy) {
        return persist(() -> {
            StoredObject original = stored(file);
            try (InputStream content = store.read(original, 0, original.size())) {
                return store.put(TablePaths.key(copy, file.getPath()), content);
            } catch (IOException broken) {
                throw Failure.UNAVAILABLE.because("cannot read " + original.key(), broken);
            }
        });
    }

    private StoredObject stored(FileEntry file) {
        return new TableFileIO(store, id)
                .newInputFile(TablePaths.uri(id, file.getPath()))
                .object();
    }

    /** A long copy would otherwise start over at each failover. */
    private static <T> T persist(Supplier<T> step) {
        for (int attempt = 1; ; attempt++) {
            try {
                return step.get();
            } catch (RequestException failed) {
                boolean mayPass = failed.failure() == Failure.UNAVAILABLE || failed.failure() == Failure.UNKNOWN;
                if (!mayPass || attempt == MAX_ATTEMPTS) {
                    throw failed;
                }
            }
        }
    }
}
