package io.tallyhouse.store;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.store.HomeGroups;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.store.SizedVersion;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.KeyChange;
import io.tallyhouse.store.agreement.Put;
import io.tallyhouse.store.agreement.QuorumReader;
import io.tallyhouse.store.agreement.StagedBytes;
import io.tallyhouse.store.agreement.WriteOffers;
import io.tallyhouse.store.bucket.BucketClient;
import io.tallyhouse.store.bucket.BucketDuties;
import io.tallyhouse.store.bucket.TieredReader;
import io.tallyhouse.store.disk.Blocks;
import io.tallyhouse.store.format.Write;
import io.tallyhouse.store.repair.Losses;
import java.io.FilterInputStream;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The object store as any node's code sees it. */
public final class ReplicatedStore implements ObjectStore {
    private static final int SINGLE_READS_AT_ONCE = 16;

    private final Coordinator coordinator;
    private final WriteOffers offers;
    private final QuorumReader checker;
    private final Lister lister;
    private final Losses losses;
    private final Optional<BucketClient> bucket;

    ReplicatedStore(Coordinator coordinator, Optional<BucketClient> bucket) {
        this.bucket = bucket;
        this.coordinator = coordinator;
        this.offers = new WriteOffers(coordinator);
        this.checker = new QuorumReader(coordinator);
        this.lister = new Lister(coordinator, checker);
        this.losses = new Losses(coordinator);
    }

    @Override
    public StoredObject put(String key, InputStream content, Supplier<ByteString> md5) {
        StagedBytes staged = stage(key, content).withMd5(md5.get());
        return describe(key, new Put(coordinator, offers, key, staged).await());
    }

    @Override
    public StoredObject putBack(StoredObject original, InputStream content) {
        String key = original.key();
        StagedBytes staged = stage(key, content).writtenAs(original);
        if (!describe(key, staged.write()).equals(original)) {
            coordinator.uploader().discard(staged);
            throw Failure.INVALID.because("these are not the bytes of object " + key);
        }
        return describe(key, new Put(coordinator, offers, key, staged).await());
    }

    private StagedBytes stage(String key, InputStream content) {
        if (!isKey(key)) {
            throw Failure.INVALID.because("a key is 1 to " + MAX_KEY_BYTES + " bytes of UTF-8");
        }
        return coordinator
                .uploader()
                .stage(key, content, coordinator.placement().holders(key));
    }

    @Override
    public CompletableFuture<StoredObject> beginPut(String key, byte[] content, ByteString md5) {
        if (content.length > Uploader.PACKED_BYTES || !isKey(key)) {
            return ObjectStore.super.beginPut(key, content, md5);
        }
        StagedBytes staged = coordinator.uploader().stageInline(key, content).withMd5(md5);
        return new Put(coordinator, offers, key, staged).whenDone().thenApply(write -> describe(key, write));
    }

    @Override
    public HomeGroups homeGroups() {
        return coordinator
                .placement()
                .homeGroupsOf(coordinator.peers().self(), coordinator.peers().slowNodes());
    }

    @Override
    public boolean hasLostNothingFrom(long writtenAtMs) {
        return losses.areRuledOutFor(writtenAtMs);
    }

    @Override
    public List<Optional<StoredObject>> statAll(List<String> keys) {
        return lookUp(keys, checker::safelyStored);
    }

    @Override
    public List<Optional<StoredObject>> findAll(List<String> keys) {
        return lookUp(keys, checker::decided);
    }

    @Override
    public List<Optional<StoredObject>> findIntact(List<String> keys) {
        return lookUp(keys, this::intact);
    }

    private List<Optional<Write>> intact(List<String> keys) {
        List<Optional<Write>> writes = Collections.synchronizedList(new ArrayList<>(checker.intact(keys)));
        List<Integer> moved = IntStream.range(0, keys.size())
                .filter(position ->
                        writes.get(position).filter(Write::getInBucket).isPresent())
                .boxed()
                .toList();
        Concurrently.forEach(
                moved,
                BucketDuties.REQUESTS_AT_ONCE,
                position -> writes.set(
                        position,
                        writes.get(position)
                                .filter(write ->
                                        TieredReader.hasSoundCopy(bucket, coordinator, keys.get(position), write))));
        return writes;
    }

    @Override
    public InputStream read(StoredObject object, long offset, long length) {
        return read(object, offset, length, false);
    }

    @Override
    public Optional<String> urlInBucket(StoredObject object) {
        return TieredReader.urlOfCopy(bucket, coordinator.placement(), object.key(), requireExists(object));
    }

    @Override
    public InputStream readHurriedly(StoredObject object, long offset, long length) {
        return read(object, offset, length, true);
    }

    private InputStream read(StoredObject object, long offset, long length, boolean hurried) {
        if (offset < 0 || length < 0 || length > object.size() - offset) {
            throw Failure.INVALID.because("the range lies outside object " + object.key());
        }
        TieredReader reader =
                new TieredReader(coordinator, bucket, () -> requireExists(object), offset + length, hurried);
        return new FilterInputStream(new ObjectStream(object.version(), offset, length, reader::fetch)) {
            @Override
            public void close() {
                reader.close();
            }
        };
    }

    @Override
    public List<ByteString> readAll(List<SizedVersion> versions) {
        Map<SizedVersion, ByteString> contents = new ConcurrentHashMap<>();
        new BulkReader(coordinator)
                .fetch(versions.stream().filter(version -> isKey(version.key())).toList())
                .forEach((version, blocks) -> contents.put(version, Blocks.unframe(blocks)));
        Concurrently.forEach(
                versions.stream()
                        .filter(version -> !contents.containsKey(version))
                        .toList(),
                SINGLE_READS_AT_ONCE,
                missed -> contents.put(missed, readWhole(missed)));
        return versions.stream().map(contents::get).toList();
    }

    @Override
    public List<StoredObject> list(String prefix, String after, int limit) {
        if (limit < 0) {
            throw Failure.INVALID.because("a listing's limit cannot be negative");
        }
        if (!prefix.isEmpty() && !isKey(prefix)) {
            return List.of();
        }
        return lister.list(prefix, after, limit).stream()
                .map(entry -> describe(entry.getKey(), entry.getValue()))
                .toList();
    }

    @Override
    public void deleteAll(List<ObjectVersion> versions) {
        List<KeyChange> changes = new ArrayList<>();
        versions.stream()
                .filter(version -> isKey(version.key()))
                .collect(Collectors.groupingBy(
                        ObjectVersion::key, Collectors.mapping(ObjectVersion::writeId, Collectors.toSet())))
                .forEach((key, writeIds) -> changes.add(KeyChange.delete(key, writeIds)));
        try {
            coordinator.proposer().applyAcrossGroups(changes);
        } catch (RequestException failure) {
            throw unknown("deleting", failure);
        }
    }

    private static List<Optional<StoredObject>> lookUp(
            List<String> keys, Function<List<String>, List<Optional<Write>>> check) {
        Iterator<Optional<Write>> writes = check.apply(
                        keys.stream().filter(ReplicatedStore::isKey).toList())
                .iterator();
        List<Optional<StoredObject>> objects = new ArrayList<>(keys.size());
        for (String key : keys) {
            objects.add(isKey(key) ? writes.next().map(write -> describe(key, write)) : Optional.empty());
        }
        return objects;
    }

    private Write requireExists(StoredObject object) {
        return checker.decided(List.of(object.key()))
                .getFirst()
                .filter(write -> write.getId() == object.writeId())
                .orElseThrow(() -> Failure.NOT_FOUND.because("object " + object.key() + " has been deleted"));
    }

    // An unpaired surrogate would be stored as '?', and so name another key's object.
    private static boolean isKey(String text) {
        try {
            return !text.isEmpty() && Utf8.encodedLength(text) <= MAX_KEY_BYTES;
        } catch (IllegalArgumentException unpairedSurrogate) {
            return false;
        }
    }

    public static RequestException unknown(String action, RequestException cause) {
        return Failure.UNKNOWN.because(action + " may or may not take effect: " + cause.getMessage(), cause);
    }

    private static StoredObject describe(String key, Write write) {
        return new StoredObject(
                key, write.getId(), write.getSize(), write.getWrittenAtMs(), write.getCrc32C(), write.getMd5());
    }
}
