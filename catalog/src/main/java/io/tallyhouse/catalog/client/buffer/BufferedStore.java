package io.tallyhouse.catalog.client.buffer;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.shard.ShardClient;
import io.tallyhouse.catalog.protocol.tables.PackRow;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.AttachedName;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.FoundObject;
import io.tallyhouse.model.store.HomeGroups;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.store.SizedVersion;
import io.tallyhouse.model.store.StoredObject;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The store with the tables' attached files in it. A call that concerns none of those never waits for a shard. */
public record BufferedStore(ShardClient shards, ShardClient stale, ObjectStore store) implements ObjectStore {
    private static final Comparator<StoredObject> KEY_ORDER =
            Comparator.comparing(object -> object.key().getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned);

    @Override
    public StoredObject put(String key, InputStream content, Supplier<ByteString> md5) {
        return store.put(storable(key), content, md5);
    }

    @Override
    public CompletableFuture<StoredObject> beginPut(String key, byte[] content, ByteString md5) {
        return store.beginPut(storable(key), content, md5);
    }

    @Override
    public HomeGroups homeGroups() {
        return store.homeGroups();
    }

    @Override
    public boolean hasLostNothingFrom(long writtenAtMs) {
        return store.hasLostNothingFrom(writtenAtMs);
    }

    @Override
    public List<Optional<StoredObject>> statAll(List<String> keys) {
        return divide(keys, key -> key, store::statAll, BufferedStore::describe);
    }

    @Override
    public List<Optional<StoredObject>> findAll(List<String> keys) {
        return divide(keys, key -> key, store::findAll, (reader, some) -> describe(forReading(reader.table()), some));
    }

    @Override
    public Optional<FoundObject> findToRead(String key) {
        List<AttachedName> name = AttachedName.ofKey(key).stream().toList();
        if (name.isEmpty()) {
            return store.findToRead(key);
        }
        AttachedReader reader = forReading(TableId.owningKey(key).orElseThrow());
        List<PackRow> places = reader.locate(name, true);
        return describe(reader, List.of(key), places)
                .getFirst()
                .map(file -> new FoundObject(
                        file, reader.read(name, places, new StoredPacks(store)).getFirst()));
    }

    @Override
    public List<Optional<StoredObject>> findIntact(List<String> keys) {
        return divide(keys, key -> key, store::findIntact, this::describeIntact);
    }

    @Override
    public Optional<String> urlInBucket(StoredObject object) {
        return isAttached(object.key()) ? Optional.empty() : store.urlInBucket(object);
    }

    @Override
    public InputStream readHurriedly(StoredObject object, long offset, long length) {
        return isAttached(object.key()) ? read(object, offset, length) : store.readHurriedly(object, offset, length);
    }

    @Override
    public InputStream read(StoredObject object, long offset, long length) {
        if (!isAttached(object.key())) {
            return store.read(object, offset, length);
        }
        if (offset < 0 || length < 0 || length > object.size() - offset) {
            throw Failure.INVALID.because("the range lies outside object " + object.key());
        }
        return readWhole(object.sized())
                .substring((int) offset, (int) (offset + length))
                .newInput();
    }

    @Override
    public ByteString readWhole(SizedVersion version) {
        return isAttached(version.key()) ? readAll(List.of(version)).getFirst() : store.readWhole(version);
    }

    @Override
    public List<ByteString> readAll(List<SizedVersion> versions) {
        return divide(
                versions,
                SizedVersion::key,
                store::readAll,
                (reader, some) -> readAttached(forReading(reader.table()), some));
    }

    /** Attached files show only under a prefix that lies within one table's location. */
    @Override
    public List<StoredObject> list(String prefix, String after, int limit) {
        List<StoredObject> stored = store.list(prefix, after, limit);
        TableId table = TableId.owningKey(prefix).orElse(null);
        if (table == null) {
            return stored;
        }
        String ours = TablePaths.key(table, AttachedName.prefix(table));
        long from = Math.max(firstNumberFrom(table, prefix), firstNumberFrom(table, after));
        if (from > AttachedName.MAX_NUMBER || !(ours.startsWith(prefix) || prefix.startsWith(ours))) {
            return stored;
        }
        // The first may be the one that the last page ended with.
        Stream<StoredObject> attached = new AttachedReader(shards, table)
                .list(from, Ints.saturatedCast(limit + 1L))
                .filter(file -> file.key().startsWith(prefix) && file.key().compareTo(after) > 0);
        return Stream.concat(stored.stream(), attached)
                .sorted(KEY_ORDER)
                .limit(limit)
                .toList();
    }

    /** An attached file goes when its table forgets it. */
    @Override
    public void deleteAll(List<ObjectVersion> versions) {
        List<ObjectVersion> stored =
                versions.stream().filter(version -> !isAttached(version.key())).toList();
        if (!stored.isEmpty()) {
            store.deleteAll(stored);
        }
    }

    /** A pinned query goes on while the shard has no leader. */
    private AttachedReader forReading(TableId table) {
        return new AttachedReader(shards, Optional.of(stale), table);
    }

    /** Sends each item to whoever answers for its key, and returns the answers in the items' order. */
    private <T, R> List<R> divide(
            List<T> items,
            Function<T, String> key,
            Function<List<T>, List<R>> stored,
            BiFunction<AttachedReader, List<T>, List<R>> attached) {
        if (items.stream().map(key).noneMatch(BufferedStore::isAttached)) {
            return stored.apply(items);
        }
        List<Optional<TableId>> owners = items.stream()
                .map(key)
                .map(each -> TableId.owningKey(each).filter(_ -> isAttached(each)))
                .toList();
        Map<Optional<TableId>, List<T>> groups = new LinkedHashMap<>();
        Streams.forEachPair(
                owners.stream(),
                items.stream(),
                (owner, item) ->
                        groups.computeIfAbsent(owner, _ -> new ArrayList<>()).add(item));
        Map<Optional<TableId>, Iterator<R>> answers = new HashMap<>();
        groups.forEach((owner, some) -> answers.put(
                owner,
                owner.map(table -> attached.apply(new AttachedReader(shards, table), some))
                        .orElseGet(() -> stored.apply(some))
                        .iterator()));
        return owners.stream()
                .map(owner -> Objects.requireNonNull(answers.get(owner)).next())
                .toList();
    }

    private static List<Optional<StoredObject>> describe(AttachedReader reader, List<String> keys) {
        return describe(reader, keys, reader.locate(names(keys), false));
    }

    private static List<Optional<StoredObject>> describe(
            AttachedReader reader, List<String> keys, List<PackRow> places) {
        Map<String, StoredObject> found =
                places.stream().flatMap(reader::filesOf).collect(Collectors.toMap(StoredObject::key, file -> file));
        return keys.stream().map(key -> Optional.ofNullable(found.get(key))).toList();
    }

    /** A pack that is gone counts only if its files have not moved meanwhile. */
    private List<Optional<StoredObject>> describeIntact(AttachedReader reader, List<String> keys) {
        List<PackRow> places = reader.locate(names(keys), false);
        List<PackRow> lost = new PackRecovery(reader, store).recover(places);
        List<PackRow> sound =
                places.stream().filter(place -> !lost.contains(place)).toList();
        return lost.isEmpty() || reader.locate(names(keys), false).equals(places)
                ? describe(reader, keys, sound)
                : describeIntact(reader, keys);
    }

    private List<ByteString> readAttached(AttachedReader reader, List<SizedVersion> versions) {
        List<AttachedName> names = names(Lists.transform(versions, SizedVersion::key));
        List<ByteString> contents = reader.contents(names, new StoredPacks(store));
        for (int index = 0; index < versions.size(); index++) {
            SizedVersion version = versions.get(index);
            if (version.writeId() != names.get(index).writeId()
                    || version.size() != contents.get(index).size()) {
                throw Failure.NOT_FOUND.because("the store does not have " + version.key());
            }
        }
        return contents;
    }

    /** The lowest number whose name may sort at or after a key. */
    private static long firstNumberFrom(TableId table, String key) {
        String location = table.keyPrefix();
        long low = 0;
        for (long high = AttachedName.MAX_NUMBER + 1; low < high; ) {
            long middle = (low + high) / 2;
            if ((location + new AttachedName(middle, -1).path(table)).compareTo(key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static List<AttachedName> names(List<String> keys) {
        return keys.stream().map(key -> AttachedName.ofKey(key).orElseThrow()).toList();
    }

    private static boolean isAttached(String key) {
        return AttachedName.ofKey(key).isPresent();
    }

    private static String storable(String key) {
        if (isAttached(key)) {
            throw Failure.INVALID.because("only the catalog may give a file the name " + key);
        }
        return key;
    }
}
