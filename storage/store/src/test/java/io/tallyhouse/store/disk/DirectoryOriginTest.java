package io.tallyhouse.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryOriginTest {
    @Test
    void aCopyThatWasBroughtUpToDateIsKnownByItsLatestFile(@TempDir Path directory) throws Exception {
        Path format = Files.writeString(directory.resolve("FORMAT"), "copied earlier");
        Thread.sleep(50);
        Path log = Files.writeString(
                Files.createDirectory(directory.resolve("redo")).resolve("0"), "changes");
        assertThat(DirectoryOrigin.wasRefreshed(directory)).isFalse();

        Files.setLastModifiedTime(
                log, FileTime.from(Files.getLastModifiedTime(format).toInstant().plusMillis(1)));

        assertThat(DirectoryOrigin.wasRefreshed(directory)).isTrue();
    }
}
