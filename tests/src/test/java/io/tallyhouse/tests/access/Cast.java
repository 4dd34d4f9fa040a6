package io.tallyhouse.tests.access;

import io.tallyhouse.tests.harness.TestCluster;
import io.tallyhouse.tests.harness.TestNode;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The tenants in an attack.
 *
 * @param gone a deleted tenant, whose ids are well formed and name nothing
 * @param badTokens forged, expired and revoked tokens of the owner, by what is wrong with each
 */
record Cast(World owner, World intruder, World gone, World suspended, Map<String, String> badTokens) {
    /** New tenants for a request that changes something. */
    Cast afresh(TestCluster cluster, TestNode node, Forgery forgery) {
        CompletableFuture<World> other =
                CompletableFuture.supplyAsync(() -> new World(cluster, node), Thread::startVirtualThread);
        World victim = new World(cluster, node);
        return new Cast(victim, other.join(), gone, suspended, forgery.tokens(victim, other.join()));
    }
}
