package io.tallyhouse.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhouse.membership.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The file that says in which format a directory is, and whose it is. The cluster is left out until the node knows it. */
record DirectoryIdentity(String format, String node, Optional<String> cluster) {
    private static final String NAME = "identity";
    private static final String FORMAT = named(5);

    /** They read as the present one, and are raised so that their own releases stop at what this one then writes. */
    private static final List<String> EARLIER_FORMATS = List.of(named(1), named(2), named(3), named(4));

    DirectoryIdentity(String node, Optional<String> cluster) {
        this(FORMAT, node, cluster);
    }

    static Optional<DirectoryIdentity> read(Path directory) throws IOException {
        Path file = directory.resolve(NAME);
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        List<String> lines = new String(Files.readAllBytes(file), UTF_8).lines().toList();
        if (lines.size() < 2
                || lines.size() > 3
                || !(lines.getFirst().equals(FORMAT) || EARLIER_FORMATS.contains(lines.getFirst()))) {
            throw new IOException("%s is not in the format that this release reads (%s)".formatted(file, FORMAT));
        }
        return Optional.of(new DirectoryIdentity(
                lines.getFirst(), lines.get(1), lines.stream().skip(2).findAny()));
    }

    boolean predatesLatestDirectory() {
        return format.equals(named(1)) || format.equals(named(2));
    }

    void write(Path directory) throws IOException {
        if (!read(directory).equals(Optional.of(this))) {
            String text =
                    format + "\n" + node + "\n" + cluster.map(id -> id + "\n").orElse("");
            DurableFiles.replace(directory.resolve(NAME), text.getBytes(UTF_8));
        }
    }

    private static String named(int version) {
        return "tallyhouse data directory, format " + version;
    }
}
