package io.tallyhouse.membership;

import io.tallyhouse.model.RebuildPlan;
import io.tallyhouse.model.Stoppage;
import io.tallyhouse.model.catalog.ShardSplit;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A node that can take more, and whose store never finishes a move. */
final class FitParts implements LocalParts {
    @Override
    public boolean isFit() {
        return true;
    }

    @Override
    public boolean isReturning() {
        return false;
    }

    @Override
    public boolean isFull() {
        return false;
    }

    @Override
    public Map<String, Duration> lateness() {
        return Map.of();
    }

    @Override
    public int work() {
        return 0;
    }

    @Override
    public Map<Integer, Long> completePlacementGroups() {
        return Map.of();
    }

    @Override
    public List<String> awaitedHolders() {
        return List.of();
    }

    @Override
    public Map<String, Double> figures() {
        return Map.of();
    }

    @Override
    public boolean countsOn(ShardSplit split) {
        return true;
    }

    @Override
    public void vouch() {}

    @Override
    public List<Stoppage> storeStoppages() {
        return List.of();
    }

    @Override
    public CompletableFuture<Boolean> storeServes() {
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public CompletableFuture<Optional<RebuildPlan>> planStoreRebuild() {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    @Override
    public CompletableFuture<Optional<RebuildPlan>> rebuildStore(List<Integer> otherShards, Instant accepted) {
        return planStoreRebuild();
    }
}
