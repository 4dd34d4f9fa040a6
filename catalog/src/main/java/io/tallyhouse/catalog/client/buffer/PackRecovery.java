package io.tallyhouse.catalog.client.buffer;

import static io.tallyhouse.catalog.client.shard.ShardClient.command;
import static io.tallyhouse.catalog.client.shard.ShardClient.target;

import com.google.common.collect.Lists;
import io.tallyhouse.catalog.protocol.tables.PackRow;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.store.StoredObject;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A shard that has gone back to an older copy can name a pack that has since been replaced and deleted. Whoever misses such a
 * pack looks for its replacement in the store, and tells the shard of it.
 */
record PackRecovery(AttachedReader reader, ObjectStore store) {
    private static final int PAGE_SIZE = 1_000;

    void recoverAll() {
        for (long from = 0; ; ) {
            List<PackRow> packs = packsFrom(from);
            if (packs.isEmpty()) {
                return;
            }
            // A replacement may itself have been on its way to deletion.
            if (recover(packs).isEmpty() || packsFrom(from).equals(packs)) {
                from = packs.getLast().getFilesList().getLast().getNumber() + 1;
            }
        }
    }

    /** Returns the packs among these places that the store lacks. Their files may have new places by then. */
    List<PackRow> recover(List<PackRow> places) {
        List<PackRow> packs = places.stream().filter(AttachedReader::isPack).toList();
        Set<ObjectVersion> intact = intact(Lists.transform(packs, reader::objectOf))
                .map(StoredObject::version)
                .collect(Collectors.toSet());
        List<PackRow> lost = packs.stream()
                .filter(pack -> !intact.contains(reader.objectOf(pack).version()))
                .toList();
        lost.forEach(this::offerReplacements);
        return lost;
    }

    /** The shard takes the first that it can, so the one with most files goes first. */
    private void offerReplacements(PackRow lost) {
        String prefix = TablePaths.key(reader.table(), PackFormat.prefixOfReplacements(lost));
        List<PackRow> replacements = intact(store.list(prefix, "", PAGE_SIZE))
                .flatMap(this::rowUnlessDeleted)
                .sorted(Comparator.comparingInt(PackRow::getFilesCount).reversed())
                .toList();
        TableCommand.Pack.Builder offer =
                TableCommand.Pack.newBuilder().setSource(lost.getPath()).setRecovered(true);
        for (PackRow pack : replacements) {
            reader.shards().execute(command(target(reader.table())).setPack(offer.setPack(pack)));
        }
    }

    private Stream<PackRow> rowUnlessDeleted(StoredObject pack) {
        try {
            return Stream.of(BufferPacker.storedAs(PackFormat.readIndex(store.readWhole(pack.sized())), pack));
        } catch (RequestException failed) {
            if (failed.failure() == Failure.NOT_FOUND) {
                return Stream.empty();
            }
            throw failed;
        }
    }

    private Stream<StoredObject> intact(List<StoredObject> objects) {
        return objects.isEmpty()
                ? Stream.empty()
                : store.findIntact(Lists.transform(objects, StoredObject::key)).stream()
                        .flatMap(Optional::stream);
    }

    private List<PackRow> packsFrom(long number) {
        return reader.placesFrom(number, PAGE_SIZE).stream()
                .filter(place -> AttachedReader.isPack(place) && place.getFilesCount() > 0)
                .toList();
    }
}
