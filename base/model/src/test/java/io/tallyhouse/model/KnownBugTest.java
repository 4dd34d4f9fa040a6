package io.tallyhouse.model;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class KnownBugTest {
    @Test
    void theBugsOwnSymptomSkipsTheTest() {
        assertThatThrownBy(() -> KnownBug.stillFails("lost", () -> {
                    throw new IllegalStateException("wrapped", new IOException("a row is lost"));
                }))
                .isInstanceOf(TestAbortedException.class);
    }

    @Test
    void anotherFailureFailsIt() {
        assertThatThrownBy(() -> KnownBug.stillFails("lost", () -> {
                    throw new IOException("no such port");
                }))
                .isInstanceOf(AssertionError.class)
                .hasRootCauseMessage("no such port");
    }

    @Test
    void successFailsIt() {
        assertThatThrownBy(() -> KnownBug.stillFails("lost", () -> {}))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("is gone");
    }
}
