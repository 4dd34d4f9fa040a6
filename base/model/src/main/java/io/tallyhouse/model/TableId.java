package io.tallyhouse.model;

import java.util.Optional;
import java.util.UUID;

/**
 * Names a table (or view) for ever. Its UUID holds all three parts, so a request that carries one needs no look-up to
 * reach the right shard.
 *
 * @param shard where its <em>family</em> of tables began. A split may have moved it: see {@code ShardSplits}
 * @param serial counts up within the tenant from a random start, so that two clusters' UUIDs differ
 */
public record TableId(int tenant, int shard, long serial) {
    public static final String BUCKET = "tallyhouse";
    public static final String BUCKET_URI = "s3://" + BUCKET + "/";
    public static final int MAX_SHARD = 0xFFFF;
    public static final long MAX_SERIAL = (1L << 62) - 1;

    private static final long VERSION_8 = 0x8000;
    private static final long VARIANT = 1L << 63;

    public TableId {
        if (tenant < 1 || shard < 1 || shard > MAX_SHARD || serial < 0 || serial > MAX_SERIAL) {
            throw new IllegalArgumentException("no table has the id %d/%d/%d".formatted(tenant, shard, serial));
        }
    }

    /** Empty if no table could have this UUID. The caller must still check that the tenant is the requester. */
    public static Optional<TableId> fromUuid(UUID uuid) {
        long high = uuid.getMostSignificantBits();
        int tenant = (int) (high >> 32);
        int shard = (int) (high >> 16) & MAX_SHARD;
        if (tenant < 1 || shard < 1) {
            return Optional.empty();
        }
        TableId id = new TableId(tenant, shard, uuid.getLeastSignificantBits() & MAX_SERIAL);
        return id.uuid().equals(uuid) ? Optional.of(id) : Optional.empty();
    }

    /** Accepts only the lower-case, 36-character spelling, so that a table has one location. */
    public static Optional<TableId> parse(String uuid) {
        try {
            return fromUuid(UUID.fromString(uuid)).filter(id -> id.toString().equals(uuid));
        } catch (IllegalArgumentException notUuid) {
            return Optional.empty();
        }
    }

    /** The table under whose location an object key lies. */
    public static Optional<TableId> owningKey(String objectKey) {
        int slash = objectKey.indexOf('/');
        return slash < 0 ? Optional.empty() : parse(objectKey.substring(0, slash));
    }

    public UUID uuid() {
        return new UUID((long) tenant << 32 | (long) shard << 16 | VERSION_8, VARIANT | serial);
    }

    /** What the keys of this table's objects start with. The catalog stores paths relative to it. */
    public String keyPrefix() {
        return this + "/";
    }

    public String location() {
        return BUCKET_URI + this;
    }

    @Override
    public String toString() {
        return uuid().toString();
    }
}
