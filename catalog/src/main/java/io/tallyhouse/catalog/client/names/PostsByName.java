package io.tallyhouse.catalog.client.names;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tallyhouse.catalog.client.names.Names.Kind;
import io.tallyhouse.catalog.client.shard.TableLifecycle.Naming;
import io.tallyhouse.catalog.protocol.RefusedPosts;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeQuery;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.NameBinding;
import io.tallyhouse.catalog.protocol.home.RefusedPostLookup;
import io.tallyhouse.catalog.protocol.home.TableHandle;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TableRef;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Makes a table's refusal of a post by name hold for the name's later tables too. The home shard keeps it before the
 * name can pass on, as it keeps the 404 of a post that found no table before one can take the name. So a node need ask only once for each table that inherits no refusals.
 */
final class PostsByName {
    private static final int REMEMBERED_BYTES = 32 << 20;

    private final Settler settler;

    /** The name version under which each table inherits none. The table's shard checks it on every call. */
    private final Cache<TableRef, Long> clean = Caffeine.newBuilder()
            .maximumWeight(REMEMBERED_BYTES)
            .weigher((TableRef table, Long _) -> table.estimatedBytes())
            .build();

    PostsByName(Settler settler) {
        this.settler = settler;
    }

    <T> T post(
            TenantAccount tenant,
            TableRef table,
            TableName name,
            RequestKey key,
            Predicate<TableId> hasLanded,
            Function<TableRef, T> call) {
        TableHandle handle = TableHandle.newBuilder()
                .setShard(table.id().shard())
                .setSerial(table.id().serial())
                .build();
        Post post = new Post(tenant, handle, name, key);
        Long known = clean.getIfPresent(table);
        if (known != null) {
            try {
                return keepingRefusal(post, table.atNameVersion(known), call);
            } catch (RequestException refusal) {
                if (refusal.failure() != Failure.NO_SUCH_TABLE) {
                    throw refusal;
                }
                clean.invalidate(table);
            }
        }
        // The version comes first, so that the refusals are those of every table that had the name before it.
        Naming naming = settler.lifecycle().naming(table.id());
        if (!naming.name().equals(Optional.of(name))) {
            throw Kind.TABLE.missing(name);
        }
        try {
            if (!settler.shards()
                    .query(tenant, HomeQuery.newBuilder().setRefusedPost(post.lookup()))
                    .getMore()) {
                clean.put(table, naming.version());
            }
        } catch (RequestException refusal) {
            // It may have landed here before the name passed to the table that refused it.
            boolean isInherited = refusal.failure().isKept() || refusal.failure() == Failure.NO_SUCH_TABLE;
            if (!isInherited || !hasLanded.test(table.id())) {
                throw refusal;
            }
        }
        return keepingRefusal(post, table.atNameVersion(naming.version()), call);
    }

    /** Makes a post's 404 final. False, and nothing is kept, if a table has taken the name meanwhile. */
    boolean keepMissing(TenantAccount tenant, TableName name, RequestKey key, RequestException missing) {
        return keep(new Post(tenant, RefusedPosts.NO_TABLE, name, key), missing);
    }

    private <T> T keepingRefusal(Post post, TableRef table, Function<TableRef, T> call) {
        try {
            return call.apply(table);
        } catch (RequestException refusal) {
            // A 410 is for the key's age, and says nothing of other copies.
            if (refusal.failure().isKept() && refusal.failure() != Failure.EXPIRED && !keep(post, refusal)) {
                throw Kind.TABLE.missing(post.name());
            }
            throw refusal;
        }
    }

    /** False if the table has lost the name meanwhile. */
    private boolean keep(Post post, RequestException refusal) {
        NameBinding.Builder binding = NameBinding.newBuilder()
                .setName(post.name())
                .setFailure(refusal.failure().name())
                .setMessage(refusal.asRepeated().getMessage())
                .setRefusedBy(post.table());
        HomeCommand.Builder command = HomeCommand.newBuilder()
                .setTenant(post.tenant().id())
                .setKey(RequestKey.newBuilder().setKey(RefusedPosts.requestKey(post.lookup())))
                .setBind(binding);
        int home = post.tenant().homeShard();
        HomeReply reply = settler.unblocked(
                home, () -> NameChanges.changingNothing(() -> settler.shards().propose(home, command)));
        return reply.hasTable();
    }

    private record Post(TenantAccount tenant, TableHandle table, TableName name, RequestKey key) {
        RefusedPostLookup lookup() {
            return RefusedPosts.lookup(name, table.getSerial(), key.getKey());
        }
    }
}
