package io.tallyhouse.data.decoder;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RehearsalTest {
    @Test
    void copiesItsRowsThroughAReaderProcess() {
        try (ReaderProcesses readers = new ReaderProcesses(1)) {
            assertThat(Rehearsal.merge(readers)).isEqualTo(64);
        }
    }
}
