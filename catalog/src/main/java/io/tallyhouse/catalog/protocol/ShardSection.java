package io.tallyhouse.catalog.protocol;

import com.google.protobuf.ByteString;

/**
 * Each shard runs three state machines over one set of rows. A request's first byte says which it is for, and a key's
 * fifth byte, after the tenant id, says whose row it is.
 */
public enum ShardSection {
    /** Tables. The fifth byte of its keys is below 0x80. */
    TABLES(1),
    /** Tenants, credentials and names. The fifth byte of its keys is 0x80 or above. */
    HOME(2),
    /** SQL queries. The fifth byte of its keys is 0xE0 or above, and their tenant is zero. */
    QUERIES(3);

    private final byte marker;

    ShardSection(int marker) {
        this.marker = (byte) marker;
    }

    /** The command or query to hand to the shard's group. */
    public ByteString address(ByteString request) {
        return ByteString.copyFrom(new byte[] {marker}).concat(request);
    }

    public static ShardSection of(ByteString addressed) {
        for (ShardSection section : values()) {
            if (addressed.byteAt(0) == section.marker) {
                return section;
            }
        }
        throw new IllegalArgumentException("unknown shard section " + addressed.byteAt(0));
    }
}
