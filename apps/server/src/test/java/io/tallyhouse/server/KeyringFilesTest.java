package io.tallyhouse.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.catalog.protocol.home.Keyring;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyringFilesTest {
    @Test
    void aKeyringOutlastsARestartBesideADamagedOne(@TempDir Path directory) throws IOException {
        Keyring keyring = Keyring.newBuilder().setLastSerial(7).build();
        new KeyringFiles(directory, Runnable::run).keep(1, keyring);
        Files.write(directory.resolve("2"), new byte[] {-1});

        KeyringFiles restarted = new KeyringFiles(directory, Runnable::run);

        assertThat(restarted.recall(1)).isEqualTo(keyring);
        assertThat(restarted.recall(2)).isEqualTo(Keyring.getDefaultInstance());
    }
}
