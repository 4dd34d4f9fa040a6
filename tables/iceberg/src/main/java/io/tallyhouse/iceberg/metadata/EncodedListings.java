package io.tallyhouse.iceberg.metadata;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tallyhouse.iceberg.compat.SparkGuards;
import io.tallyhouse.model.TableId;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.iceberg.util.JsonUtil;

/** Each table's latest metadata as JSON. Iceberg's Java client is sent every version three times. */
public final class EncodedListings {
    private static final int OVERHEAD_BYTES = 200;

    private static final class Encoded {
        final TableVersion version;
        final byte[] json;

        Encoded(TableListing listing) {
            ByteArrayBuilder bytes = new ByteArrayBuilder();
            try (JsonGenerator generator = JsonUtil.factory().createGenerator(bytes)) {
                listing.writeMetadata(generator);
            } catch (IOException problem) {
                throw new UncheckedIOException(problem);
            }
            version = listing.version();
            json = bytes.toByteArray();
        }
    }

    private record Key(TableId table, SparkGuards guards) {}

    private final Cache<Key, Encoded> cache;

    public EncodedListings(long cacheBytes) {
        cache = Caffeine.newBuilder()
                .maximumWeight(cacheBytes)
                .weigher((Key _, Encoded encoded) -> OVERHEAD_BYTES + encoded.json.length)
                .build();
    }

    /** The bytes are shared, and must not be changed. */
    public byte[] of(TableListing listing) {
        Key key = new Key(listing.table(), listing.guards());
        Encoded encoded = cache.getIfPresent(key);
        if (encoded == null || !encoded.version.equals(listing.version())) {
            encoded = new Encoded(listing);
            cache.put(key, encoded);
        }
        return encoded.json;
    }
}
