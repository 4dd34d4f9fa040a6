package io.tallyhouse.catalog.client.home;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.tallyhouse.catalog.protocol.Actor;
import io.tallyhouse.catalog.protocol.Page;
import io.tallyhouse.catalog.protocol.ShardSection;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeQuery;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.replication.Groups;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Sends commands and queries to home shards, and throws their refusals. */
public record HomeShards(Groups groups, Duration keyLifetime, RandomGenerator random) {
    /** The shard that also holds the registry of tenants. */
    public static final int REGISTRY = 1;

    /** It leaves a tenant serials for over ten billion tables. */
    private static final long SERIAL_SKIP_BOUND = 1 << 28;

    /**
     * Starts a command for a tenant. The verb and subject join the key's fingerprint, since the body of a request, as
     * of a drop, need not say what is done to what.
     */
    public static HomeCommand.Builder command(
            TenantAccount tenant, Optional<RequestKey> key, String verb, MessageLite subject) {
        return keyed(key, verb, subject).setTenant(tenant.id());
    }

    /** The same for the registry, whose keys outlive any tenant. */
    public static HomeCommand.Builder keyed(Optional<RequestKey> key, String verb, MessageLite subject) {
        HomeCommand.Builder command = HomeCommand.newBuilder();
        key.ifPresent(given -> {
            Hasher fingerprint = Hashing.farmHashFingerprint64()
                    .newHasher()
                    .putLong(given.getFingerprint())
                    .putString(verb, UTF_8)
                    .putBytes(subject.toByteArray());
            command.setKey(given.toBuilder().setFingerprint(fingerprint.hash().asLong()));
        });
        return command;
    }

    public HomeReply propose(int shard, HomeCommand.Builder command) {
        return await(groups.propose(
                shard, ShardSection.HOME.address(complete(command).toByteString())));
    }

    public HomeReply rehearse(int shard, HomeCommand.Builder command) {
        return query(shard, HomeQuery.newBuilder().setRehearse(complete(command)));
    }

    public HomeReply query(TenantAccount tenant, HomeQuery.Builder query) {
        return query(tenant.homeShard(), query.setTenant(tenant.id()));
    }

    public HomeReply query(int shard, HomeQuery.Builder query) {
        return await(groups.query(shard, ShardSection.HOME.address(query.build().toByteString())));
    }

    public static <T> Page<T> page(List<T> items, HomeReply listed) {
        return new Page<>(
                items, listed.getMore() ? Optional.of(listed.getNamesList().getLast()) : Optional.empty());
    }

    private HomeCommand complete(HomeCommand.Builder command) {
        Actor actor = Actor.current();
        return command.setKeyLifetimeMs(keyLifetime.toMillis())
                .setSerialSkip(random.nextLong(SERIAL_SKIP_BOUND))
                .setRules(groups.level().rules())
                .setActor(actor.name())
                .setActorSerial(actor.secretSerial())
                .build();
    }

    private static HomeReply await(CompletableFuture<ByteString> sent) {
        HomeReply reply =
                StoredMessages.parse(HomeReply.parser(), Futures.await(sent).toByteArray());
        if (!reply.getFailure().isEmpty()) {
            throw Failure.valueOf(reply.getFailure()).because(reply.getMessage());
        }
        return reply;
    }
}
