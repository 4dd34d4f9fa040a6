package io.tallyhouse.server;

import com.google.common.primitives.Longs;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.runtime.DiskMark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Which directory a node last ran on since this machine booted, and as which user. A {@link DiskMark} belongs to one
 * path and user, and stands still while the node runs elsewhere.
 *
 * <p>The record is the name of an empty file, with a number that rises, because one user can neither change nor delete
 * another's files. It is found by the secret, since a new directory does not know its cluster yet.
 */
public final class LatestDirectory {
    private static final int KEY_BYTES = 16;

    private final String prefix;

    public LatestDirectory(ClusterSecret secret, String node) {
        this.prefix = "tallyhouse-node-"
                + HexFormat.of().formatHex(secret.keyFor("latest directory of " + node), 0, KEY_BYTES) + "-";
    }

    public boolean isRecorded() throws IOException {
        return !records().isEmpty();
    }

    public boolean is(Path directory) throws IOException {
        List<Path> records = records();
        long highest = highestNumber(records);
        return records.stream()
                .filter(file -> number(file) == highest)
                .toList()
                .equals(List.of(file(highest, directory)));
    }

    public void set(Path directory) throws IOException {
        List<Path> earlier = records();
        Files.createFile(file(highestNumber(earlier) + 1, directory));
        deleteOwn(earlier);
    }

    public void forget() throws IOException {
        deleteOwn(records());
    }

    private static void deleteOwn(List<Path> files) {
        files.forEach(file -> {
            var _ = file.toFile().delete();
        });
    }

    private Path file(long number, Path directory) {
        return Path.of(DiskMark.MEMORY, prefix + number + "-" + DiskMark.ownerOf(directory));
    }

    private List<Path> records() throws IOException {
        try (Stream<Path> files = Files.list(Path.of(DiskMark.MEMORY))) {
            return files.filter(file -> file.toFile().getName().startsWith(prefix))
                    .toList();
        }
    }

    private long highestNumber(List<Path> records) {
        return records.stream().mapToLong(this::number).max().orElse(0);
    }

    private long number(Path file) {
        String digits = file.toFile().getName().substring(prefix.length()).replaceFirst("-.*", "");
        return Objects.requireNonNullElse(Longs.tryParse(digits), 0L);
    }
}
