package io.tallyhouse.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.model.RequestException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SharedBudgetTest {
    private static final long TOTAL_BYTES = 512 << 20;
    private static final long PIECE_BYTES = 16 << 10;

    private final SharedBudget budget = new SharedBudget(TOTAL_BYTES, TOTAL_BYTES / 2, "full");

    @Test
    void aHeavyCallersRefusedTriesTakeNoRoomFromALightOne() {
        SharedBudget shared = new SharedBudget(1000, 500, "full");
        CompletableFuture<Void> heavy = CompletableFuture.runAsync(() -> {
            for (int tries = 0; tries < 20_000; tries++) {
                assertThatThrownBy(() -> shared.take(1, 1000)).hasMessage("full");
            }
        });

        while (!heavy.isDone()) {
            shared.take(2, 10);
            shared.giveBack(2, 10);
        }

        assertThat(heavy).isCompleted();
        assertThat(shared.used()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1, 150000000", "4, 30000000", "300, 400000"})
    void tenantsThatTakeAllTheyCanLeaveRoomForALighterOne(int heavy, long lighterBytes) {
        for (long piece = 0; piece < 2 * TOTAL_BYTES / PIECE_BYTES; piece++) {
            tryTake((int) (piece % heavy), PIECE_BYTES);
        }

        assertThat(budget.used()).isBetween(TOTAL_BYTES / 2, TOTAL_BYTES);
        assertThat(tryTake(0, 2 * PIECE_BYTES)).isFalse();
        assertThat(tryTake(heavy, lighterBytes)).isTrue();
    }

    private boolean tryTake(int caller, long bytes) {
        try {
            budget.take(caller, bytes);
            return true;
        } catch (RequestException refused) {
            return false;
        }
    }
}
