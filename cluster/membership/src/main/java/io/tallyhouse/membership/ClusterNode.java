package io.tallyhouse.membership;

import java.net.URI;
import java.util.List;
import java.util.Set;

/**
 * A member of the cluster, and where it is reached.
 *
 * @param peerAddress {@code host:port} for other nodes
 * @param zone nodes that may fail together share one; empty if the node shares its fate with none
 * @param pool its worker runs only the queries of the tenants that have this pool; empty for a shared worker
 */
public record ClusterNode(
        String id, Set<Role> roles, String peerAddress, URI url, URI s3Url, String zone, State state, String pool) {
    /** What the operator wants of a node. */
    public enum State {
        ACTIVE,
        /** Active, and waited for however long it is silent. */
        HELD,
        /** To hold nothing, and start no work. */
        DRAINING,
        /** To be drained and then removed. */
        LEAVING
    }

    public ClusterNode {
        roles = Set.copyOf(roles);
    }

    public ClusterNode(String id, Set<Role> roles, String peerAddress, URI url, URI s3Url, String zone, State state) {
        this(id, roles, peerAddress, url, s3Url, zone, state, "");
    }

    public ClusterNode(String id, Set<Role> roles, String peerAddress, URI url, URI s3Url) {
        this(id, roles, peerAddress, url, s3Url, "", State.ACTIVE);
    }

    /** Whether the node may be given new work. */
    public boolean isActive() {
        return state == State.ACTIVE || state == State.HELD;
    }

    /** Each as {@code host:port}. */
    public List<String> addresses() {
        return List.of(peerAddress, url.getAuthority(), s3Url.getAuthority());
    }

    /** The same for two nodes only if they are in one zone. */
    public String failureDomain() {
        return zone.isEmpty() ? "node " + id : "zone " + zone;
    }

    ClusterNode in(State newState) {
        return new ClusterNode(id, roles, peerAddress, url, s3Url, zone, newState, pool);
    }

    ClusterNode inPool(String newPool) {
        return new ClusterNode(id, roles, peerAddress, url, s3Url, zone, state, newPool);
    }

    public boolean worksFor(String wanted) {
        return roles.contains(Role.WORKER) && isActive() && pool.equals(wanted);
    }
}
