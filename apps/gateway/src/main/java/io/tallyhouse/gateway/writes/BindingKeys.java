package io.tallyhouse.gateway.writes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.tallyhouse.catalog.protocol.KeyLifetimes;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.model.catalog.RequestKey;

/** The keys under which a home shard ties a request to the table that had its name when it first came. */
public final class BindingKeys {
    private BindingKeys() {}

    /**
     * A sender's keys belong to a table, and a home shard's to the whole tenant, so the name is part of this one.
     *
     * @param options what tells the request from another, besides its fingerprint
     */
    public static RequestKey of(Request request, RequestKey key, String options) {
        HashCode hash = Hashing.sha256()
                .newHasher()
                .putLong(key.getFingerprint())
                .putInt(key.getKey().length())
                .putString(key.getKey(), UTF_8)
                .putInt(options.length())
                .putString(options, UTF_8)
                .putBytes(request.tableName().toByteArray())
                .hash();
        return RequestKey.newBuilder()
                .setKey(KeyLifetimes.derived("binding/" + hash, key.getKey()))
                .build();
    }
}
