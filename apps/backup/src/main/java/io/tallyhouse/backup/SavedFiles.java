package io.tallyhouse.backup;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.protobuf.ByteString;
import io.tallyhouse.backup.repository.ObjectPack;
import io.tallyhouse.backup.repository.ShardPacks;
import io.tallyhouse.catalog.client.buffer.AttachedReader;
import io.tallyhouse.model.catalog.AttachedName;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.store.RangedInputStream;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.SeekableInputStream;

/** Reads the files of a saved table out of a backup. */
final class SavedFiles {
    private static final int PARTS_IN_MEMORY = 16;

    private final AttachedReader attached;
    private final ShardPacks packs;
    private final LoadingCache<Map.Entry<ObjectPack, Integer>, ByteString> parts = CacheBuilder.newBuilder()
            .maximumSize(PARTS_IN_MEMORY)
            .build(CacheLoader.from(part -> part.getKey().part(part.getValue())));

    SavedFiles(AttachedReader attached, ShardPacks packs) {
        this.attached = attached;
        this.packs = packs;
    }

    /** Such a file is no object of its own, but lies in the saved rows or in a part of an object. */
    boolean isAttached(FileEntry entry) {
        return AttachedName.parse(attached.table(), entry.getPath()).isPresent();
    }

    /** Those of the files that the cluster had lost before the backup, by themselves or with their packs. */
    Stream<FileEntry> lostAmong(List<FileEntry> entries, Set<ObjectVersion> lost) {
        Function<FileEntry, Stream<AttachedName>> name =
                entry -> AttachedName.parse(attached.table(), entry.getPath()).stream();
        Set<AttachedName> gone =
                attached.lostAmong(entries.stream().flatMap(name).toList(), lost);
        return entries.stream()
                .filter(entry -> lost.contains(TableCopy.version(attached.table(), entry))
                        || name.apply(entry).anyMatch(gone::contains));
    }

    List<ByteString> readAttached(List<FileEntry> entries) {
        return attached.contents(
                entries.stream()
                        .map(entry -> AttachedName.parse(attached.table(), entry.getPath())
                                .orElseThrow())
                        .toList(),
                spans -> spans.stream()
                        .map(span -> ByteString.copyFrom(
                                bytes(packs.require(span.pack().version()), span.offset(), span.length())))
                        .toList());
    }

    SeekableInputStream open(FileEntry entry) {
        if (isAttached(entry)) {
            return new InMemoryInputFile(readAttached(List.of(entry)).getFirst().toByteArray()).newStream();
        }
        ShardPacks.Place place = packs.require(TableCopy.version(attached.table(), entry));
        return new RangedInputStream(
                entry.getPath(), place.object().getSize(), (offset, length) -> bytes(place, offset, length));
    }

    private byte[] bytes(ShardPacks.Place place, long offset, long length) {
        ObjectPack pack = place.pack();
        long start = pack.offsetOf(place.object()) + offset;
        ByteString bytes = ByteString.EMPTY;
        while (bytes.size() < length) {
            long at = start + bytes.size();
            ByteString rest = parts.getUnchecked(Map.entry(pack, (int) (at / ObjectParts.PART_BYTES)))
                    .substring((int) (at % ObjectParts.PART_BYTES));
            bytes = bytes.concat(rest.substring(0, (int) Math.min(rest.size(), length - bytes.size())));
        }
        return bytes.toByteArray();
    }
}
