package io.tallyhouse.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhouse.membership.DurableFiles;
import io.tallyhouse.model.upgrade.Level;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The file that says in which format a directory is, and whose it is. The cluster is left out until the node knows it.
 *
 * @param version a {@link Level}, or one of 1 to 4. Those read as the oldest level, and are raised to it when opened
 */
record DirectoryIdentity(int version, String node, Optional<String> cluster) {
    private static final String NAME = "identity";

    static Optional<DirectoryIdentity> read(Path directory) throws IOException {
        Path file = directory.resolve(NAME);
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        List<String> lines = new String(Files.readAllBytes(file), UTF_8).lines().toList();
        int newest = Level.NEWEST.number();
        int version = IntStream.rangeClosed(1, newest)
                .filter(known ->
                        lines.size() >= 2 && lines.size() <= 3 && named(known).equals(lines.getFirst()))
                .findAny()
                .orElseThrow(() -> new IOException(
                        "%s is not in the format that this release reads (%s or earlier). If a later release has finalized an upgrade here, start the node on that one"
                                .formatted(file, named(newest))));
        return Optional.of(new DirectoryIdentity(
                version, lines.get(1), lines.stream().skip(2).findAny()));
    }

    boolean predatesLatestDirectory() {
        return version <= 2;
    }

    void write(Path directory) throws IOException {
        if (!read(directory).equals(Optional.of(this))) {
            String text = named(version) + "\n" + node + "\n"
                    + cluster.map(id -> id + "\n").orElse("");
            DurableFiles.replace(directory.resolve(NAME), text.getBytes(UTF_8));
        }
    }

    private static String named(int version) {
        return "tallyhouse data directory, format " + version;
    }
}
