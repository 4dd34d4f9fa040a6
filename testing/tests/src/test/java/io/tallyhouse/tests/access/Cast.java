package io.tallyhouse.tests.access;

import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The tenants in an attack.
 *
 * @param gone a deleted tenant, whose ids are well formed and name nothing
 * @param badTokens forged, expired and revoked tokens of the owner, by what is wrong with each
 */
record Cast(
        FurnishedTenant owner,
        FurnishedTenant intruder,
        FurnishedTenant gone,
        FurnishedTenant suspended,
        Map<String, String> badTokens) {
    /** New tenants for a request that changes something. */
    Cast afresh(TestCluster cluster, TestNode node, Forgery forgery) {
        CompletableFuture<FurnishedTenant> other =
                CompletableFuture.supplyAsync(() -> new FurnishedTenant(cluster, node), Thread::startVirtualThread);
        FurnishedTenant victim = new FurnishedTenant(cluster, node);
        return new Cast(victim, other.join(), gone, suspended, forgery.tokens(victim, other.join()));
    }
}
