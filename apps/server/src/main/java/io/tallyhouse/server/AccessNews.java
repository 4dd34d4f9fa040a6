package io.tallyhouse.server;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.tenants.TenantPermits;
import io.tallyhouse.membership.Cluster;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.nio.ByteBuffer;

/** Tells the other nodes whose keyring to read again. */
final class AccessNews {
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
    }
}
