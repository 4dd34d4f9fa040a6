package io.tallyhouse.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.store.disk.DrainingPacks;
import io.tallyhouse.store.disk.Packs;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DrainingPacksTest {
    private static final long PACK_BYTES = 100_000;

    private final DrainingPacks packs = new DrainingPacks();

    @Test
    void aPackDrainsUntilItIsEmpty() {
        assertThat(lookAt(PACK_BYTES, 70_000, 40_000, 40_000, 10_000, 0))
                .containsExactly(false, true, true, true, true, false);
    }

    @Test
    void aPackStopsDrainingSoonAfterItsDeletesDo() {
        assertThat(lookAt(PACK_BYTES, 40_000, 40_000, 40_000, 40_000, 40_000, 40_000, 40_000))
                .containsExactly(false, true, true, true, true, true, true, false);
    }

    @Test
    void aTrickleOfDeletesCannotPutOffCompactionForEver() {
        assertThat(lookAt(
                        LongStream.range(0, 50).map(look -> 40_000 - 10 * look).toArray()))
                .containsOnly(false);
    }

    private List<Boolean> lookAt(long... liveBytes) {
        return LongStream.of(liveBytes)
                .mapToObj(live -> {
                    Packs.Use use = new Packs.Use(1, PACK_BYTES, live);
                    packs.look(List.of(use));
                    return packs.isDraining(use);
                })
                .toList();
    }
}
