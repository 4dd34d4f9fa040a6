package io.tallyhouse.model;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Searches files as someone who holds the disk would. */
public final class RawDisk {
    private RawDisk() {}

    /** Bytes that compression leaves as they are. */
    public static byte[] marker(int seed) {
        byte[] marker = new byte[24];
        new Random(-seed).nextBytes(marker);
        return marker;
    }

    public static List<String> filesWith(byte[] marker, Path directory) {
        List<String> found = new ArrayList<>();
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.filter(file ->
                            Files.isRegularFile(file) && !file.toString().endsWith(".so"))
                    .toList()) {
                if (Bytes.indexOf(Files.readAllBytes(file), marker) >= 0) {
                    found.add(directory.relativize(file).toString());
                }
            }
            return found;
        } catch (IOException | UncheckedIOException changedMeanwhile) {
            return filesWith(marker, directory);
        }
    }
}
