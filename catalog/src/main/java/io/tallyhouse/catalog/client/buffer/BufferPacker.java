package io.tallyhouse.catalog.client.buffer;

import static io.tallyhouse.catalog.client.shard.ShardClient.command;
import static io.tallyhouse.catalog.client.shard.ShardClient.query;
import static io.tallyhouse.catalog.client.shard.ShardClient.target;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.shard.ShardClient;
import io.tallyhouse.catalog.protocol.AttachedNames;
import io.tallyhouse.catalog.protocol.tables.AttachedFile;
import io.tallyhouse.catalog.protocol.tables.Nothing;
import io.tallyhouse.catalog.protocol.tables.PackRow;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.AttachedName;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's turn of packing. The shard frees nothing until it is told of a pack that the store has confirmed. */
public record BufferPacker(ShardClient shards, ObjectStore store, RandomGenerator random, LongAdder repacks) {
    private static final Logger LOG = LoggerFactory.getLogger(BufferPacker.class);

    public boolean pack(TableId table, InstantSource clock) {
        long startMs = clock.millis();
        TableReply work = shards.read(query(target(table)).setToPack(Nothing.getDefaultInstance()));
        PackRow source = work.getPacks(0);
        TableCommand.Pack.Builder turn = TableCommand.Pack.newBuilder().setSource(source.getPath());
        Map<AttachedName, ByteString> contents = contentsUnlessLost(table, source);
        if (!contents.isEmpty()) {
            PackRow.Builder pack = PackRow.newBuilder()
                    .setPath(PackFormat.path(source, new UUID(random.nextLong(), random.nextLong())));
            ByteString files = join(source, contents, pack);
            ByteString index = PackFormat.index(source, pack.build());
            if (clock.millis() - startMs >= work.getTimeMs()) {
                // No sweep might come for an upload that is later than that.
                throw Failure.UNAVAILABLE.because("the turn of packing has outlasted its lease");
            }
            String key = TablePaths.key(table, pack.getPath());
            StoredObject stored = store.put(key, files.concat(index).newInput());
            turn.setPack(storedAs(pack.setIndexBytes(index.size()), stored));
        }
        TableReply reply = shards.execute(command(target(table)).setPack(turn));
        if (turn.hasPack() && !turn.getSource().isEmpty()) {
            repacks.increment();
        }
        return reply.getUnfinishedCount() > 0;
    }

    /** Tells the shard of the packs that it needs but has forgotten in a rebuild. */
    public void recoverPacks(TableId table) {
        new PackRecovery(new AttachedReader(shards, table), store).recoverAll();
    }

    /** The same for each table that has a pack among these keys. */
    public void recoverPacksAmong(List<String> missingKeys) {
        missingKeys.stream()
                .flatMap(key -> TableId.owningKey(key).filter(_ -> PackFormat.isPack(key)).stream())
                .distinct()
                .forEach(this::recoverPacks);
    }

    static PackRow storedAs(PackRow.Builder pack, StoredObject stored) {
        return pack.setWriteId(stored.writeId())
                .setSize(stored.size())
                .setCrc32C(stored.crc32c())
                .setWrittenWallMs(stored.writtenAtMs())
                .build();
    }

    private Map<AttachedName, ByteString> contentsUnlessLost(TableId table, PackRow source) {
        AttachedReader reader = new AttachedReader(shards, table);
        try {
            return reader.fetch(List.of(source), new StoredPacks(store));
        } catch (RequestException failed) {
            if (new PackRecovery(reader, store).recover(List.of(source)).isEmpty()) {
                throw failed;
            }
            LOG.warn(
                    "Cannot read {} of table {}, so its repacking is put off: {}",
                    source.getPath(),
                    table,
                    failed.getMessage());
            return Map.of();
        }
    }

    private static ByteString join(PackRow source, Map<AttachedName, ByteString> contents, PackRow.Builder pack) {
        ByteString joined = ByteString.EMPTY;
        for (AttachedFile file : source.getFilesList()) {
            pack.addFiles(file.toBuilder().clearContent().setOffset(joined.size()));
            joined = joined.concat(Objects.requireNonNull(contents.get(AttachedNames.of(file))));
        }
        return joined;
    }
}
