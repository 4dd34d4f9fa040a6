package io.tallyhouse.catalog.client.names;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tallyhouse.catalog.client.home.ShardEras;
import io.tallyhouse.catalog.client.names.Names.Kind;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TableRef;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Which table last had each name. It is only a guess: the table's shard checks the name on every call. A rebuild can
 * make that shard forget a drop or a rename, so no guess outlives one.
 */
public final class NameCache {
    private static final int ENTRY_OVERHEAD_BYTES = 320;

    private record Key(int tenant, Kind kind, TableName name) {}

    private record Guess(TableId table, long shardEra) {}

    private final Cache<Key, Guess> tables;
    private final ShardEras eras;

    public NameCache(long maxBytes, ShardEras eras) {
        this.eras = eras;
        tables = Caffeine.newBuilder()
                .maximumWeight(maxBytes)
                .weigher((Key key, Guess guess) ->
                        ENTRY_OVERHEAD_BYTES + 2 * key.name().getSerializedSize())
                .build();
    }

    <T> T onTable(
            TenantAccount tenant,
            Kind kind,
            TableName name,
            Supplier<Optional<TableId>> find,
            Function<TableRef, T> call) {
        Key key = new Key(tenant.id(), kind, name);
        Guess guess = tables.getIfPresent(key);
        if (guess != null && guess.shardEra() == eras.of(guess.table())) {
            try {
                return call.apply(new TableRef(guess.table(), name, true));
            } catch (RequestException refusal) {
                forgetOrThrow(key, refusal);
            }
        }
        TableId table = find.get().orElseThrow(() -> kind.missing(name));
        tables.put(key, new Guess(table, eras.of(table)));
        try {
            return call.apply(new TableRef(table, name, true));
        } catch (RequestException refusal) {
            forgetOrThrow(key, refusal);
            // It lost the name during this request, so there was a moment when no table had it.
            throw kind.missing(name);
        }
    }

    private void forgetOrThrow(Key key, RequestException refusal) {
        if (refusal.failure() != Failure.NO_SUCH_TABLE) {
            throw refusal;
        }
        tables.invalidate(key);
    }
}
