package io.tallyhouse.backup.repository;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.backup.ObjectParts;
import io.tallyhouse.backup.wire.PackIndex;
import io.tallyhouse.backup.wire.SavedObject;
import io.tallyhouse.store.disk.Blocks;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Many small objects in one file, or one large object in several, or in one if the bucket copied it. Its index is written
 * last, and makes it count.
 */
public final class ObjectPack {
    static final String INDEX = ".index";
    private static final int PARTS_AT_ONCE = 2;

    private final SealedFiles files;
    private final String name;
    private final PackIndex index;

    ObjectPack(SealedFiles files, String name, PackIndex index) {
        this.files = files;
        this.name = name;
        this.index = index;
    }

    static void write(SealedFiles files, String name, List<SavedObject> objects, IntFunction<ByteString> parts) {
        List<Integer> checksums = IntStream.range(0, ObjectParts.count(ObjectParts.totalBytes(objects)))
                .boxed()
                .gather(Gatherers.mapConcurrent(PARTS_AT_ONCE, part -> {
                    ByteString content = parts.apply(part);
                    files.storage().put(fileOf(name, part), content.toByteArray());
                    return ObjectParts.checksum(content);
                }))
                .toList();
        files.write(
                name + INDEX,
                PackIndex.newBuilder()
                        .addAllObjects(objects)
                        .addAllPartChecksums(checksums)
                        .build());
    }

    public String name() {
        return name;
    }

    public List<SavedObject> objects() {
        return index.getObjectsList();
    }

    public int partCount() {
        return ObjectParts.count(ObjectParts.totalBytes(objects()));
    }

    public ByteString part(int part) {
        if (index.getFramed()) {
            return unframed(part);
        }
        ByteString content = UnsafeByteOperations.unsafeWrap(files.require(partName(part)));
        if (ObjectParts.checksum(content) != index.getPartChecksums(part)) {
            throw SealedFiles.mismatch(partName(part));
        }
        return content;
    }

    /** Release 0.6.0 had the bucket copy such a pack unread, so its damage may be the cluster's own. */
    public boolean wasCopiedByBucket() {
        return index.getFramed();
    }

    /** Some of the objects of a pack that has one part, end to end. */
    public ByteString bytesOf(List<SavedObject> chosen) {
        Map<SavedObject, ByteString> all = ObjectParts.split(objects(), part(0));
        return ByteString.copyFrom(Lists.transform(chosen, object -> Objects.requireNonNull(all.get(object))));
    }

    /** Where one of its objects starts, counted over all its parts. */
    public long offsetOf(SavedObject object) {
        return ObjectParts.totalBytes(objects().subList(0, objects().indexOf(object)));
    }

    /** What a listing of the files shows to be wrong with it. */
    Optional<String> flaw(Map<String, Long> sizes) {
        long totalBytes = ObjectParts.totalBytes(objects());
        IntToLongFunction length =
                file -> index.getFramed() ? Blocks.framedSize(totalBytes) : ObjectParts.length(totalBytes, file);
        return IntStream.range(0, index.getFramed() ? 1 : partCount())
                .filter(file -> sizes.getOrDefault(partName(file), -1L) != length.applyAsLong(file))
                .mapToObj(file ->
                        partName(file) + (sizes.containsKey(partName(file)) ? " has the wrong size" : " is missing"))
                .findFirst();
    }

    private ByteString unframed(int part) {
        SavedObject object = objects().getFirst();
        long offset = ObjectParts.offset(part);
        int length = (int) Blocks.framedSize(ObjectParts.length(object.getSize(), part));
        ByteString blocks = UnsafeByteOperations.unsafeWrap(files.storage()
                .get(partName(0), Blocks.framedSize(offset), length)
                .orElseThrow(() -> new DamagedBackupException(partName(0) + " is missing")));
        if (blocks.size() != length || !Blocks.areIntact(object.getKey(), Blocks.count(offset), blocks)) {
            throw SealedFiles.mismatch(partName(0));
        }
        return Blocks.unframe(blocks);
    }

    static String fileOf(String pack, int part) {
        return pack + "." + part;
    }

    private String partName(int part) {
        return fileOf(name, part);
    }
}
