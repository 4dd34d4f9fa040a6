package io.tallyhouse.cluster;

import java.net.URI;
import java.util.Set;

/**
 * A member of the cluster, and where it is reached.
 *
 * @param peerAddress {@code host:port} for other nodes
 */
public record ClusterNode(String id, Set<Role> roles, String peerAddress, URI url, URI s3Url) {
    public ClusterNode {
        roles = Set.copyOf(roles);
    }
}
