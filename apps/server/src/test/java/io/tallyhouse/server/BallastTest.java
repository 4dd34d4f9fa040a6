package io.tallyhouse.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BallastTest {
    @Test
    void itGoesWhenTheDiskIsFullAndComesBackOnlyWithPlentyOfRoom(@TempDir Path directory) throws IOException {
        Path file = directory.resolve(Ballast.FILE);

        Ballast.adjust(directory, Long.MAX_VALUE);
        Ballast.adjust(directory, Ballast.BYTES);
        assertThat(file).hasSize(Ballast.BYTES);

        Ballast.adjust(directory, 0);
        Ballast.adjust(directory, Ballast.BYTES);
        assertThat(file).doesNotExist();

        Ballast.adjust(directory, Long.MAX_VALUE);
        assertThat(file).hasSize(Ballast.BYTES);
    }
}
