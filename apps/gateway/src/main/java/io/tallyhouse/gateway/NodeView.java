package io.tallyhouse.gateway;

import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.membership.Cluster;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.membership.ClusterReport;
import io.tallyhouse.model.TableId;
import io.tallyhouse.replication.Groups;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * What the gateway asks of the node that it runs in.
 *
 * @param ready whether the node should be sent requests
 * @param slow whether it is far slower than its peers
 * @param stopped why parts on this node do not serve, if any
 * @param clusterStatus may block
 * @param prometheusText the reply to {@code GET /metrics}
 */
public record NodeView(
        Cluster cluster,
        Groups groups,
        BooleanSupplier ready,
        BooleanSupplier slow,
        Supplier<List<String>> stopped,
        Supplier<ClusterReport> clusterStatus,
        Supplier<String> prometheusText) {
    public int shardOf(TableId table) {
        return cluster.splits().shardOf(table);
    }

    /** Tells the client where the table's leader was last known to be, so that its next request can go straight there. */
    public Response namingLeader(TableId table, Response response) {
        String leader = groups.leader(shardOf(table)).orElse("");
        for (ClusterNode node : cluster.confirmedNodes()) {
            if (node.id().equals(leader)) {
                return response.header("Tallyhouse-Leader", node.url().toString());
            }
        }
        return response;
    }
}
