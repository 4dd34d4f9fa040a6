package io.tallyhouse.catalog.client.buffer;

import static io.tallyhouse.catalog.client.shard.ShardClient.query;
import static io.tallyhouse.catalog.client.shard.ShardClient.target;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.shard.ShardClient;
import io.tallyhouse.catalog.protocol.AttachedNames;
import io.tallyhouse.catalog.protocol.tables.AttachedFile;
import io.tallyhouse.catalog.protocol.tables.PackRow;
import io.tallyhouse.catalog.protocol.tables.TableQuery;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.AttachedName;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.store.StoredObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Reads the attached files of one table, wherever its shard says that they are now.
 *
 * @param stale answers from rows of any age while the shard cannot
 */
public record AttachedReader(ShardClient shards, Optional<ShardClient> stale, TableId table) {
    /** Their content makes a reply of 8 MiB at most. */
    private static final int FILES_A_QUERY = 128;

    private static final int SPAN_BYTES_AT_ONCE = 16 << 20;

    /** A run of a pack's bytes. */
    public record Span(StoredObject pack, int offset, int length) {}

    /** The store, or a backup of it. */
    public interface PackSource {
        /** In order; {@code NOT_FOUND} if a pack is gone. */
        List<ByteString> read(List<Span> spans);

        /** Called when one of these packs is gone, in case the source can tell the shard where its files went. */
        default void recover(AttachedReader reader, List<PackRow> places) {}
    }

    public AttachedReader(ShardClient shards, TableId table) {
        this(shards, Optional.empty(), table);
    }

    /** In order; {@code NOT_FOUND} if any has been collected. */
    public List<ByteString> contents(List<AttachedName> names, PackSource source) {
        return Lists.partition(names, FILES_A_QUERY).stream()
                .flatMap(some -> read(some, locate(some, true), source).stream())
                .toList();
    }

    /** Those of the files that have no place, or lie in one of these packs. */
    public Set<AttachedName> lostAmong(List<AttachedName> names, Set<ObjectVersion> lostPacks) {
        Set<AttachedName> lost = new HashSet<>(names);
        locate(names, false).stream()
                .filter(place ->
                        !isPack(place) || !lostPacks.contains(objectOf(place).version()))
                .forEach(place -> place.getFilesList().forEach(file -> lost.remove(AttachedNames.of(file))));
        return lost;
    }

    /** Those of the files that exist, and perhaps others of the same numbers. */
    List<PackRow> locate(List<AttachedName> names, boolean withContent) {
        try {
            return askForPlaces(names, withContent);
        } catch (RequestException failed) {
            // A file never changes, so old rows that have it are right. Those that lack it prove nothing.
            return stale.filter(_ -> failed.failure() == Failure.UNAVAILABLE)
                    .map(replicas -> new AttachedReader(replicas, table).locate(names, withContent))
                    .filter(places -> namesIn(places).containsAll(names))
                    .orElseThrow(() -> failed);
        }
    }

    private static Set<AttachedName> namesIn(List<PackRow> places) {
        return places.stream()
                .flatMap(place -> place.getFilesList().stream())
                .map(AttachedNames::of)
                .collect(Collectors.toSet());
    }

    private List<PackRow> askForPlaces(List<AttachedName> names, boolean withContent) {
        List<PackRow> found = new ArrayList<>();
        List<Long> numbers =
                names.stream().map(AttachedName::number).sorted().distinct().toList();
        for (List<Long> some : Lists.partition(numbers, FILES_A_QUERY)) {
            found.addAll(ask(query(target(table))
                    .setAttached(
                            TableQuery.Attached.newBuilder().addAllNumbers(some).setWithContent(withContent))));
        }
        return found;
    }

    Stream<StoredObject> list(long fromNumber, int atLeast) {
        return placesFrom(fromNumber, atLeast).stream().flatMap(this::filesOf);
    }

    List<PackRow> placesFrom(long number, int atLeast) {
        return ask(query(target(table))
                .setAttachedFrom(TableQuery.Page.newBuilder().setFrom(number).setLimit(atLeast)));
    }

    Map<AttachedName, ByteString> fetch(List<PackRow> places, PackSource source) {
        List<Span> spans =
                places.stream().filter(AttachedReader::isPack).map(this::span).toList();
        // A span may be mostly other files, so a few are read at a time, and none is kept.
        long longest = spans.stream().mapToLong(Span::length).reduce(1, Math::max);
        Iterator<ByteString> fetched = Iterators.concat(Iterators.transform(
                Iterators.partition(spans.iterator(), Math.clamp(SPAN_BYTES_AT_ONCE / longest, 1, FILES_A_QUERY)),
                some -> source.read(some).iterator()));
        Map<AttachedName, ByteString> contents = new HashMap<>();
        for (PackRow place : places) {
            ByteString span = isPack(place) ? fetched.next() : ByteString.EMPTY;
            for (AttachedFile file : place.getFilesList()) {
                int start = file.getOffset() - place.getFiles(0).getOffset();
                ByteString content = isPack(place)
                        ? ByteString.copyFrom(
                                span.substring(start, start + file.getSize()).asReadOnlyByteBuffer())
                        : file.getContent();
                if (checksum(content) != file.getCrc32C()) {
                    throw Failure.UNAVAILABLE.because(key(AttachedNames.of(file)) + " does not match its checksum");
                }
                contents.put(AttachedNames.of(file), content);
            }
        }
        return contents;
    }

    Stream<StoredObject> filesOf(PackRow place) {
        return place.getFilesList().stream()
                .map(file -> new StoredObject(
                        key(AttachedNames.of(file)),
                        file.getWriteId(),
                        file.getSize(),
                        file.getWrittenWallMs(),
                        file.getCrc32C()));
    }

    StoredObject objectOf(PackRow pack) {
        return new StoredObject(
                TablePaths.key(table, pack.getPath()),
                pack.getWriteId(),
                pack.getSize(),
                pack.getWrittenWallMs(),
                pack.getCrc32C());
    }

    static boolean isPack(PackRow place) {
        return !place.getPath().isEmpty();
    }

    static int checksum(ByteString content) {
        CRC32C crc = new CRC32C();
        content.asReadOnlyByteBufferList().forEach(crc::update);
        return (int) crc.getValue();
    }

    List<ByteString> read(List<AttachedName> names, List<PackRow> located, PackSource source) {
        for (List<PackRow> places = located; ; ) {
            Set<AttachedName> known = namesIn(places);
            names.stream().filter(name -> !known.contains(name)).findFirst().ifPresent(name -> {
                throw Failure.NOT_FOUND.because("the store does not have " + key(name));
            });
            try {
                return names.stream().map(fetch(places, source)::get).toList();
            } catch (RequestException failed) {
                if (failed.failure() != Failure.NOT_FOUND) {
                    throw failed;
                }
                // A pack is deleted once its files have moved to another.
                List<PackRow> now = locate(names, true);
                if (now.equals(places)) {
                    source.recover(this, places);
                    now = locate(names, true);
                }
                if (now.equals(places)) {
                    throw failed;
                }
                places = now;
            }
        }
    }

    private Span span(PackRow pack) {
        int start = pack.getFiles(0).getOffset();
        AttachedFile last = pack.getFilesList().getLast();
        return new Span(objectOf(pack), start, last.getOffset() + last.getSize() - start);
    }

    private String key(AttachedName name) {
        return TablePaths.key(table, name.path(table));
    }

    private List<PackRow> ask(TableQuery.Builder query) {
        try {
            return shards.read(query).getPacksList();
        } catch (RequestException failed) {
            if (failed.failure() == Failure.NO_SUCH_TABLE) {
                return List.of();
            }
            throw failed;
        }
    }
}
