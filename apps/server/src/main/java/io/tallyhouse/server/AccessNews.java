package io.tallyhouse.server;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.tenants.TenantPermits;
import io.tallyhouse.catalog.protocol.home.Keyring;
import io.tallyhouse.membership.Cluster;
import io.tallyhouse.replication.platform.Messages;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Tells the other nodes whose keyring to read again, and asks what they remember of one that cannot be read. */
final class AccessNews {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private AccessNews() {}

    static void shareOver(Transport transport, Cluster cluster, TenantPermits permits) {
        permits.announceChangesTo(tenant -> {
            ByteString news = ByteString.copyFrom(ByteBuffer.allocate(2 * Integer.BYTES)
                    .putInt(tenant.id())
                    .putInt(tenant.homeShard())
                    .array());
            cluster.map().nodes().stream()
                    .filter(node -> !node.id().equals(transport.self()))
                    .forEach(node -> transport.send(node.id(), Service.PROPOSAL, news));
        });
        transport.onMessage(Service.PROPOSAL, (_, news) -> {
            ByteBuffer fields = news.asReadOnlyByteBuffer();
            permits.hearOfChange(fields.getInt(), fields.getInt());
        });
        transport.onCall(
                Service.KEYRINGS,
                (_, tenant) -> CompletableFuture.completedFuture(
                        permits.recall(tenant.asReadOnlyByteBuffer().getInt()).toByteString()));
        permits.askInOutages(tenant -> askAll(transport, cluster, ByteString.copyFrom(Ints.toByteArray(tenant))));
    }

    private static List<Keyring> askAll(Transport transport, Cluster cluster, ByteString tenant) {
        List<CompletableFuture<Keyring>> answers = cluster.map().nodes().stream()
                .filter(node -> !node.id().equals(transport.self()))
                .map(node -> transport
                        .call(node.id(), Service.KEYRINGS, tenant, TIMEOUT)
                        .thenApply(bytes -> Messages.parse(Keyring.parser(), bytes))
                        .exceptionally(_ -> Keyring.getDefaultInstance()))
                .toList();
        return answers.stream().map(CompletableFuture::join).toList();
    }
}
