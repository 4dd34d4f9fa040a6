package io.tallyhouse.catalog.client.buffer;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.tables.PackRow;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.RenderedObjects;
import java.util.UUID;

/**
 * How packs are named and laid out. One that replaces another can be found and read without the shard's row of it: its name
 * starts with that of its files' first pack, and it ends with an index of them.
 */
final class PackFormat {
    /** Tenants can neither list, write nor commit these. */
    private static final String PACKS = RenderedObjects.DIRECTORY + "pack-";

    private PackFormat() {}

    /** @param source the buffer, or the pack that the new one is to replace */
    static String path(PackRow source, UUID id) {
        return (AttachedReader.isPack(source) ? prefixOfReplacements(source) : PACKS) + id;
    }

    static boolean isPack(String key) {
        return TablePaths.pathOfKey(key).startsWith(PACKS);
    }

    static String prefixOfReplacements(PackRow pack) {
        String path = pack.getPath() + ".";
        return path.substring(0, path.indexOf('.') + 1);
    }

    /** Empty for a first pack, since a shard that does not know of that has its files in the buffer, or never had them. */
    static ByteString index(PackRow source, PackRow pack) {
        return AttachedReader.isPack(source)
                ? pack.toByteString().concat(ByteString.copyFrom(Ints.toByteArray(pack.getSerializedSize())))
                : ByteString.EMPTY;
    }

    static PackRow.Builder readIndex(ByteString content) {
        int end = content.size() - Integer.BYTES;
        int start = end - Ints.fromByteArray(content.substring(end).toByteArray());
        return StoredMessages.parse(
                        PackRow.parser(), content.substring(start, end).toByteArray())
                .toBuilder()
                .setIndexBytes(content.size() - start);
    }
}
