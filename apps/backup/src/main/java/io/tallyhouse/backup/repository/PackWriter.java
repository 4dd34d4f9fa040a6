package io.tallyhouse.backup.repository;

import com.google.protobuf.ByteString;
import io.tallyhouse.backup.wire.PackIndex;
import io.tallyhouse.backup.wire.SavedObject;
import io.tallyhouse.model.Failure;
import io.tallyhouse.store.disk.Blocks;
import java.util.List;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;

/** Adds packs to a place in a bucket for a backup that another process runs, and whose lock covers them. */
public final class PackWriter {
    /** The most that S3 copies in one request. */
    private static final long MOST_COPIED_BYTES = 5L << 30;

    private final BucketStorage place;
    private final int family;

    private PackWriter(BucketStorage place, int family) {
        this.place = place;
        this.family = family;
    }

    /** A bucket of the same name on another server would not have that backup. */
    public static PackWriter into(BucketStorage place, String backup, int family) {
        if (place.find(new Backup(place, backup).accessFile()).isEmpty()) {
            throw Failure.NOT_FOUND.because(
                    "the server of the cluster's bucket has no backup %s in %s".formatted(backup, place.location()));
        }
        return new PackWriter(place, family);
    }

    public void write(List<SavedObject> objects, IntFunction<ByteString> parts) {
        ObjectPack.write(new SealedFiles(place), ShardPacks.newName(family), objects, parts);
    }

    /** Has the server copy the store's blocks of an object. Returns whether that has made a pack, which it has only if the copy is sound. */
    public boolean copy(SavedObject object, String url) {
        long bytes = Blocks.framedSize(object.getSize());
        if (bytes > MOST_COPIED_BYTES) {
            return false;
        }
        String name = ShardPacks.newName(family);
        String file = ObjectPack.fileOf(name, 0);
        place.copy(url, file, bytes);
        SealedFiles files = new SealedFiles(place);
        PackIndex index =
                PackIndex.newBuilder().addObjects(object).setFramed(true).build();
        if (place.find(file).filter(copy -> copy.sizeBytes() == bytes).isEmpty()
                || !holds(new ObjectPack(files, name, index), object)) {
            place.delete(file);
            return false;
        }
        files.write(name + ObjectPack.INDEX, index);
        return true;
    }

    private static boolean holds(ObjectPack pack, SavedObject object) {
        CRC32C whole = new CRC32C();
        try {
            for (int part = 0; part < pack.partCount(); part++) {
                pack.part(part).asReadOnlyByteBufferList().forEach(whole::update);
            }
        } catch (DamagedBackupException _) {
            return false;
        }
        return (int) whole.getValue() == object.getCrc32C();
    }
}
