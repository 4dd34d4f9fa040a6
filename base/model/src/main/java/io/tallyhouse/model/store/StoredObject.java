package io.tallyhouse.model.store;

import com.google.protobuf.ByteString;

/**
 * An object that exists: a majority of its nodes have synced this write of it. Every copy reports the same values.
 *
 * @param writeId random and never zero; it tells this write from any other write of the key
 * @param writtenAtMs wall time, taken when the last byte had arrived
 * @param md5 empty unless its writer gave one
 */
public record StoredObject(String key, long writeId, long size, long writtenAtMs, int crc32c, ByteString md5) {
    public StoredObject(String key, long writeId, long size, long writtenAtMs, int crc32c) {
        this(key, writeId, size, writtenAtMs, crc32c, ByteString.EMPTY);
    }

    public ObjectVersion version() {
        return new ObjectVersion(key, writeId);
    }

    public SizedVersion sized() {
        return new SizedVersion(key, writeId, size);
    }
}
