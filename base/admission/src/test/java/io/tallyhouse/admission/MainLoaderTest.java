package io.tallyhouse.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MainLoaderTest {
    private static final int TENANT = 1;
    private static final long ENGINES = 7;
    private static final long READER = 8;

    private final TestAdmission node = TestAdmission.with(Map.of());

    @Test
    void anotherCredentialsLoadPassesABurstWhileItLasts() {
        assertThat(loads(_ -> ENGINES)).containsOnly(Work.LOAD);

        assertThat(load(TENANT, READER)).isEqualTo(Work.READERS_LOAD);
        assertThat(load(TENANT, ENGINES)).isEqualTo(Work.LOAD);
        assertThat(load(TENANT + 1, READER)).isEqualTo(Work.LOAD);
        node.advanceMs(1100);
        assertThat(load(TENANT, READER)).isEqualTo(Work.LOAD);
    }

    @Test
    void enginesWithManyCredentialsStayOutOfTheReadersQueue() {
        assertThat(loads(engine -> engine)).containsOnly(Work.LOAD);
        assertThat(loads(engine -> engine % 2)).containsOnly(Work.LOAD);
    }

    private List<Work> loads(LongUnaryOperator credentialOfEngine) {
        return LongStream.range(0, 100)
                .mapToObj(engine -> load(TENANT, credentialOfEngine.applyAsLong(engine)))
                .toList();
    }

    private Work load(int tenant, long credential) {
        return node.admission().ofWriter(tenant, credential, Work.LOAD);
    }
}
