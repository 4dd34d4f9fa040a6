package io.tallyhouse.backup;

import com.google.protobuf.ByteString;
import io.tallyhouse.backup.wire.SavedObject;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.store.ObjectVersion;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/** How objects are cut up and described, alike in a backup's files and on their way to and from a cluster. */
public final class ObjectParts {
    public static final int PART_BYTES = 8 << 20;

    private ObjectParts() {}

    public static int count(long sizeBytes) {
        return Math.toIntExact(Math.max(1, Math.ceilDiv(sizeBytes, PART_BYTES)));
    }

    public static long offset(int part) {
        return (long) part * PART_BYTES;
    }

    public static int length(long sizeBytes, int part) {
        return (int) Math.min(PART_BYTES, sizeBytes - offset(part));
    }

    public static long totalBytes(List<SavedObject> objects) {
        return objects.stream().mapToLong(SavedObject::getSize).sum();
    }

    /** Keeps their order. A group fits in one part, unless it is a single object. */
    public static List<List<SavedObject>> grouped(List<SavedObject> objects) {
        List<List<SavedObject>> groups = new ArrayList<>();
        long room = -1;
        for (SavedObject object : objects) {
            if (object.getSize() > room) {
                groups.add(new ArrayList<>());
                room = PART_BYTES;
            }
            groups.getLast().add(object);
            room -= object.getSize();
        }
        return groups;
    }

    /** The bytes of each of the objects that lie end to end in {@code content}. */
    public static Map<SavedObject, ByteString> split(List<SavedObject> objects, ByteString content) {
        if (objects.stream().anyMatch(object -> object.getSize() < 0) || totalBytes(objects) != content.size()) {
            throw Failure.INVALID.because("the objects' sizes do not add up to their content's");
        }
        Map<SavedObject, ByteString> each = new LinkedHashMap<>();
        int offset = 0;
        for (SavedObject object : objects) {
            int end = offset + (int) object.getSize();
            each.put(object, content.substring(offset, end));
            offset = end;
        }
        return each;
    }

    public static int checksum(ByteString content) {
        CRC32C checksum = new CRC32C();
        content.asReadOnlyByteBufferList().forEach(checksum::update);
        return (int) checksum.getValue();
    }

    public static ObjectVersion version(SavedObject object) {
        return new ObjectVersion(object.getKey(), object.getWriteId());
    }

    public static SavedObject named(ObjectVersion version) {
        return SavedObject.newBuilder()
                .setKey(version.key())
                .setWriteId(version.writeId())
                .build();
    }
}
