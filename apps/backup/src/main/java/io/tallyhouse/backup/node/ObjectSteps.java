package io.tallyhouse.backup.node;

import com.google.common.collect.Iterators;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.backup.ObjectParts;
import io.tallyhouse.backup.SideBySide;
import io.tallyhouse.backup.wire.SavedObject;
import io.tallyhouse.backup.wire.StepReply;
import io.tallyhouse.backup.wire.StepRequest.ObjectPart;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.store.SizedVersion;
import io.tallyhouse.model.store.StoredObject;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Moves objects out of the store and into it: small ones many at a time, and large ones in parts. */
record ObjectSteps(ObjectStore store) {
    private static final int WRITES_AT_ONCE = 64;

    List<SavedObject> find(List<SavedObject> wanted) {
        Set<ObjectVersion> versions = wanted.stream().map(ObjectParts::version).collect(Collectors.toSet());
        return store.findIntact(wanted.stream().map(SavedObject::getKey).toList()).stream()
                .flatMap(Optional::stream)
                .filter(found -> versions.contains(found.version()))
                .map(ObjectSteps::saved)
                .toList();
    }

    StepReply read(List<SavedObject> objects) {
        return contentOrLost(objects, () -> contentOf(objects));
    }

    StepReply readPart(ObjectPart wanted) {
        return contentOrLost(List.of(wanted.getObject()), () -> contentOf(wanted));
    }

    ByteString partOfPack(List<SavedObject> objects, int part) {
        return ObjectParts.totalBytes(objects) > ObjectParts.PART_BYTES
                ? contentOf(ObjectPart.newBuilder()
                        .setObject(objects.getFirst())
                        .setPart(part)
                        .build())
                : contentOf(objects);
    }

    Optional<String> urlInBucket(SavedObject object) {
        return store.urlInBucket(stored(object));
    }

    /** The first read to meet damage fails as in an outage, and only then does the store know of it. */
    private StepReply contentOrLost(List<SavedObject> objects, Supplier<ByteString> read) {
        try {
            return StepReply.newBuilder().setContent(read.get()).build();
        } catch (RequestException failure) {
            Set<SavedObject> lost = failure.failure() == Failure.UNAVAILABLE
                    ? Sets.difference(Set.copyOf(objects), Set.copyOf(find(objects)))
                    : Set.of();
            if (lost.isEmpty()) {
                throw failure;
            }
            return StepReply.newBuilder().addAllObjects(lost).build();
        }
    }

    private ByteString contentOf(List<SavedObject> objects) {
        if (ObjectParts.totalBytes(objects) > ObjectParts.PART_BYTES) {
            throw Failure.TOO_LARGE.because("these objects do not fit in one part");
        }
        return ByteString.copyFrom(store.readAll(objects.stream()
                .map(object -> new SizedVersion(object.getKey(), object.getWriteId(), object.getSize()))
                .toList()));
    }

    private ByteString contentOf(ObjectPart wanted) {
        StoredObject object = stored(wanted.getObject());
        int length = ObjectParts.length(object.size(), wanted.getPart());
        try (InputStream content = store.read(object, ObjectParts.offset(wanted.getPart()), length)) {
            byte[] bytes = new byte[length];
            ByteStreams.readFully(content, bytes);
            return UnsafeByteOperations.unsafeWrap(bytes);
        } catch (IOException problem) {
            throw Failure.UNAVAILABLE.because("cannot read " + object.key() + ": " + problem.getMessage(), problem);
        }
    }

    void write(List<SavedObject> objects, ByteString content) {
        SideBySide.forEach(
                ObjectParts.split(objects, content).entrySet().stream(),
                WRITES_AT_ONCE,
                each -> put(each.getKey(), each.getValue().newInput()));
    }

    /** The part waits in the store, as those of a multipart upload do, so the next may come through another node. */
    void writePart(ObjectPart part, ByteString content) {
        store.put(partKey(part.getObject(), part.getPart()), content.newInput());
    }

    void joinParts(SavedObject object) {
        List<String> keys = IntStream.range(0, ObjectParts.count(object.getSize()))
                .mapToObj(part -> partKey(object, part))
                .toList();
        List<StoredObject> parts =
                store.findAll(keys).stream().flatMap(Optional::stream).toList();
        if (store.stat(object.getKey()).isEmpty()) {
            if (parts.size() < keys.size()) {
                throw Failure.NOT_FOUND.because("a part of " + object.getKey() + " is missing; run the restore again");
            }
            put(
                    object,
                    new SequenceInputStream(Iterators.asEnumeration(
                            Iterators.transform(parts.iterator(), part -> store.read(part, 0, part.size())))));
        }
        store.deleteAll(parts.stream().map(StoredObject::version).toList());
    }

    private void put(SavedObject object, InputStream content) {
        if (object.getWriteId() != 0) {
            store.putBack(stored(object), content);
        } else if (store.put(object.getKey(), content, object::getMd5).crc32c() != object.getCrc32C()) {
            throw Failure.INVALID.because("these are not the bytes of object " + object.getKey());
        }
    }

    private static String partKey(SavedObject object, int part) {
        TableId table = TableId.owningKey(object.getKey())
                .orElseThrow(() -> Failure.INVALID.because(object.getKey() + " belongs to no table"));
        return TablePaths.key(
                table,
                "%srestore-%s/%d"
                        .formatted(TablePaths.UPLOADS, Hashing.sha256().hashBytes(object.toByteArray()), part));
    }

    private static SavedObject saved(StoredObject object) {
        return ObjectParts.named(object.version()).toBuilder()
                .setSize(object.size())
                .setWrittenAtMs(object.writtenAtMs())
                .setCrc32C(object.crc32c())
                .setMd5(object.md5())
                .build();
    }

    private static StoredObject stored(SavedObject object) {
        return new StoredObject(
                object.getKey(),
                object.getWriteId(),
                object.getSize(),
                object.getWrittenAtMs(),
                object.getCrc32C(),
                object.getMd5());
    }
}
